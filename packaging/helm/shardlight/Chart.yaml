apiVersion: v2
name: shardlight
description: A distributed log store whose answers say whether they are whole
type: application
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
keywords: [logs, search]

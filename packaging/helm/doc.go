// Package helm tests the templates of the chart beside it. packaging/pods tests the chart with real pods.
package helm

version: "2"
run:
  build-tags: [external, pods]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    depguard:
      # Each folder under internal/ may import only those in lower layers. See docs/architecture.md.
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/model/
            - pkg: github.com/shardlight/shardlight/internal/auth/
            - pkg: github.com/shardlight/shardlight/internal/demo/
            - pkg: github.com/shardlight/shardlight/internal/display/
            - pkg: github.com/shardlight/shardlight/internal/rpc/
            - pkg: github.com/shardlight/shardlight/internal/storage/
            - pkg: github.com/shardlight/shardlight/internal/replication/
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        model:
          files: ["**/internal/model/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/auth/
            - pkg: github.com/shardlight/shardlight/internal/demo/
            - pkg: github.com/shardlight/shardlight/internal/display/
            - pkg: github.com/shardlight/shardlight/internal/rpc/
            - pkg: github.com/shardlight/shardlight/internal/storage/
            - pkg: github.com/shardlight/shardlight/internal/replication/
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        auth:
          files: ["**/internal/auth/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/demo/
            - pkg: github.com/shardlight/shardlight/internal/display/
            - pkg: github.com/shardlight/shardlight/internal/rpc/
            - pkg: github.com/shardlight/shardlight/internal/storage/
            - pkg: github.com/shardlight/shardlight/internal/replication/
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        demo:
          files: ["**/internal/demo/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/auth/
            - pkg: github.com/shardlight/shardlight/internal/display/
            - pkg: github.com/shardlight/shardlight/internal/rpc/
            - pkg: github.com/shardlight/shardlight/internal/storage/
            - pkg: github.com/shardlight/shardlight/internal/replication/
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        display:
          files: ["**/internal/display/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/auth/
            - pkg: github.com/shardlight/shardlight/internal/demo/
            - pkg: github.com/shardlight/shardlight/internal/rpc/
            - pkg: github.com/shardlight/shardlight/internal/storage/
            - pkg: github.com/shardlight/shardlight/internal/replication/
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        rpc:
          files: ["**/internal/rpc/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/auth/
            - pkg: github.com/shardlight/shardlight/internal/demo/
            - pkg: github.com/shardlight/shardlight/internal/display/
            - pkg: github.com/shardlight/shardlight/internal/storage/
            - pkg: github.com/shardlight/shardlight/internal/replication/
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        storage:
          files: ["**/internal/storage/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/auth/
            - pkg: github.com/shardlight/shardlight/internal/demo/
            - pkg: github.com/shardlight/shardlight/internal/display/
            - pkg: github.com/shardlight/shardlight/internal/rpc/
            - pkg: github.com/shardlight/shardlight/internal/replication/
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        replication:
          files: ["**/internal/replication/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        cluster:
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        read:
          files: ["**/internal/read/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/write/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        write:
          files: ["**/internal/write/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/cluster/
            - pkg: github.com/shardlight/shardlight/internal/read/
            - pkg: github.com/shardlight/shardlight/internal/server/
            - pkg: github.com/shardlight/shardlight/internal/testing/
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - pkg: github.com/shardlight/shardlight/internal/testing/
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0

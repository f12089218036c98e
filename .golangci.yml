version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # The layers of docs/internals/code.md. Tests may assemble packages of any layer.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
          deny: &higher-layers
            - {pkg: heathmoor.example/checkoutdb, desc: a package imports only lower layers and its own group}
        model:
          list-mode: lax
          files: ["**/internal/model/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
            - heathmoor.example/checkoutdb/internal/model
          deny: *higher-layers
        core:
          list-mode: lax
          files: ["**/internal/core/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
            - heathmoor.example/checkoutdb/internal/model
            - heathmoor.example/checkoutdb/internal/core
          deny: *higher-layers
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
            - heathmoor.example/checkoutdb/internal/model
            - heathmoor.example/checkoutdb/internal/storage
          deny: *higher-layers
        network:
          list-mode: lax
          files: ["**/internal/network/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
            - heathmoor.example/checkoutdb/internal/model
            - heathmoor.example/checkoutdb/internal/network
          deny: *higher-layers
        config:
          list-mode: lax
          files: ["**/internal/config/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
            - heathmoor.example/checkoutdb/internal/model
            - heathmoor.example/checkoutdb/internal/config
          deny: *higher-layers
        api:
          list-mode: lax
          files: ["**/internal/api/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
            - heathmoor.example/checkoutdb/internal/model
            - heathmoor.example/checkoutdb/internal/core
            - heathmoor.example/checkoutdb/internal/storage
            - heathmoor.example/checkoutdb/internal/network
            - heathmoor.example/checkoutdb/internal/config
            - heathmoor.example/checkoutdb/internal/api
          deny: *higher-layers
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          allow:
            - heathmoor.example/checkoutdb/internal/base
            - heathmoor.example/checkoutdb/internal/model
            - heathmoor.example/checkoutdb/internal/core
            - heathmoor.example/checkoutdb/internal/storage
            - heathmoor.example/checkoutdb/internal/network
            - heathmoor.example/checkoutdb/internal/config
            - heathmoor.example/checkoutdb/internal/api
            - heathmoor.example/checkoutdb/internal/node
          deny: *higher-layers
        no-io:
          list-mode: lax
          files: ["**/internal/core/**", "**/internal/model/**", "!$test"]
          deny:
            - {pkg: os, desc: core and model do no I/O}
            - {pkg: net, desc: core and model do no I/O}
            - {pkg: syscall, desc: core and model do no I/O}
            - {pkg: golang.org/x/sys, desc: core and model do no I/O}
  exclusions:
    presets:
      - std-error-handling

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

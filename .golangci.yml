version: "2"
run:
  tests: true
  build-tags: [deploy, install, lodestar]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    depguard:
      rules:
        production-never-imports-the-simulator:
          files: ["!$test", "!**/internal/sim/**", "!**/cmd/dutysim/**", "!**/test/**", "!**/bench/**", "!**/experiments/**"]
          deny:
            - pkg: bifrost.internal/dutyd/internal/sim
              desc: production packages never import the simulator
        checker-imports-no-scheduler-logic:
          files: ["**/internal/sim/checker/**", "**/internal/sim/chain/**", "**/internal/sim/history/**", "**/internal/sim/scenario/**"]
          list-mode: lax
          allow: [bifrost.internal/dutyd/duty, bifrost.internal/dutyd/internal/sim, bifrost.internal/dutyd/scenarios]
          deny:
            - pkg: bifrost.internal/dutyd
              desc: the checker and its inputs share only value types with the scheduler
        core-is-pure:
          files: ["**/internal/core/*.go", "!$test"]
          list-mode: strict
          allow: [cmp, errors, fmt, iter, maps, math, slices, strings, time, bifrost.internal/dutyd/duty, bifrost.internal/dutyd/internal/clock$,
                  bifrost.internal/dutyd/internal/dutyset, bifrost.internal/dutyd/internal/record, bifrost.internal/dutyd/internal/upstream]
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)$
          msg: the state machine receives its clock sample as an input
  exclusions:
    presets: [std-error-handling]
    rules:
      - path-except: internal/core/
        linters: [forbidigo]
formatters:
  enable: [gofmt, goimports]

version: "2"
run:
  tests: true
  build-tags: [chrony, deploy, helm, history, install, lint, lodestar, nginx, repro, upgrade]
  allow-parallel-runners: true
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    # test/lint checks that each of these rules reports a violation.
    # depguard sees only direct imports, so each package that a rule allows is covered by a rule too.
    depguard:
      rules:
        production-imports-no-test-code:
          files:
            - "!$test"
            - "!${config-path}/{bench,cmd/dutysim,experiments,internal/sim,test}/**"
          list-mode: lax
          allow: [bifrost.internal/dutyd/internal/sim/bounds$] # for beacontest
          deny:
            - {pkg: bifrost.internal/dutyd/internal/sim, desc: the simulator is for tests}
            - {pkg: bifrost.internal/dutyd/beacontest, desc: the simulated node is for tests}
            - {pkg: bifrost.internal/dutyd/test, desc: the test harness imports the simulator}
            - {pkg: bifrost.internal/dutyd/internal/eventlog/eventlogtest, desc: eventlogtest is for tests}
            - {pkg: bifrost.internal/dutyd/internal/dutyset/dutysettest, desc: dutysettest is for tests}
            - {pkg: bifrost.internal/dutyd/internal/store/vfs/memfs, desc: memfs is for tests}
            - {pkg: testing, desc: testing is for tests}
        checker-imports-no-scheduler-logic:
          files: ["${config-path}/internal/sim/{bounds,checker,history,plan,report}/**", "${config-path}/scenarios/**", "${config-path}/beacontest/*.go", "!**/beacontest/*_test.go"]
          list-mode: lax
          allow:
            - bifrost.internal/dutyd/duty$
            - bifrost.internal/dutyd/internal/sim/bounds$
            - bifrost.internal/dutyd/internal/sim/checker$
            - bifrost.internal/dutyd/internal/sim/history$
            - bifrost.internal/dutyd/beacontest$
            - bifrost.internal/dutyd/internal/sim/plan$
            - bifrost.internal/dutyd/internal/sim/report$
            - bifrost.internal/dutyd/upstream$
            - bifrost.internal/dutyd/scenarios$
            - bifrost.internal/dutyd/test/require$
            - bifrost.internal/dutyd/test/knownbug$
          deny:
            - {pkg: bifrost.internal/dutyd, desc: the checker and its inputs share only value types with the scheduler}
        core-is-pure:
          files: ["${config-path}/internal/{clock,core}/*.go", "${config-path}/internal/core/**/*.go", "!$test"]
          list-mode: strict
          allow: [cmp$, errors$, fmt$, iter$, maps$, math$, math/bits$, math/rand/v2$, slices$, strings$, time$,
                  bifrost.internal/dutyd/duty$, bifrost.internal/dutyd/internal/clock$, bifrost.internal/dutyd/internal/core/, bifrost.internal/dutyd/internal/dutyset$,
                  bifrost.internal/dutyd/internal/record$, bifrost.internal/dutyd/internal/record/stored$, bifrost.internal/dutyd/internal/exchange$]
        values-perform-no-io:
          files: ["${config-path}/{duty,internal/clusterset,internal/dutyset,internal/pacing,internal/record,internal/record/stored,internal/store/codec,internal/exchange}/*.go", "!$test"]
          list-mode: strict
          allow: [bufio$, bytes$, cmp$, context$, crypto/sha256$, encoding, errors$, fmt$, hash$, hash/crc32$, hash/fnv$, hash/maphash$, io$, iter$, maps$, math$, math/bits$,
                  slices$, sort$, strconv$, strings$, sync$, sync/atomic$, time$, unicode, github.com/go-faster/jx$,
                  bifrost.internal/dutyd/duty$, bifrost.internal/dutyd/internal/clusterset$, bifrost.internal/dutyd/internal/dutyset$, bifrost.internal/dutyd/internal/pacing$, bifrost.internal/dutyd/internal/record$, bifrost.internal/dutyd/internal/store/codec$]
    forbidigo:
      analyze-types: true
      forbid:
        - {pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)$', msg: a clock sample is an input}
        - {pattern: '^rand\.(ExpFloat64|Float\d+|Int\d*N?|N|NormFloat64|Perm|Shuffle|Uint\d*N?)$', msg: randomness comes from the configured seed}
        - {pattern: '^(fmt\.(Print|Scan)(f|ln)?|print|println)$', msg: I/O is an effect}
  exclusions:
    presets: [std-error-handling]
    rules:
      - {linters: [forbidigo], path-except: '^(duty|internal/(clock|clusterset|core|core/[^/]+|dutyset|pacing|record|exchange|replicas))/[^/]+$'}
      - {linters: [forbidigo], path: '_test\.go$'}
formatters:
  enable: [gofmt, goimports, golines]
  settings:
    golines: {max-len: 120, tab-len: 1, shorten-comments: false, reformat-tags: false}

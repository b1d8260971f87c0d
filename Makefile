.PHONY: build dist demo lint test test-unit test-real-time test-race test-unit-race test-synctest-race test-real-time-race test-scenarios test-chaos test-disk-scenario
.PHONY: test-experiments test-mutation test-simulation-mutants test-process-mutants simulate install-lodestar
.PHONY: test-chrony test-eventsource test-signer test-lodestar test-nginx test-deploy test-helm test-upgrade test-install test-repro test-history bench bench-smoke

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64
dist:
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=dutyd-$$platform; \
		CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -buildvcs=auto -ldflags="-s -w" -o dist/$$name/ ./cmd/...; \
		cp -R README.md CHANGELOG.md docs deploy dist/$$name/; \
		mkdir -p dist/$$name/examples/signer; \
		cp examples/signer/*.js examples/signer/*.json dist/$$name/examples/signer/; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

demo: build
	bin/dutysim run demo $(DUTYSIM_FLAGS)

lint:
	go mod tidy -diff && go vet ./... && golangci-lint run ./...
	cd experiments && go mod tidy -diff && go vet ./... && golangci-lint run ./...
	cd test/conformance && go mod tidy -diff && go vet ./... && golangci-lint run ./...
	go test -tags lint -count 1 ./test/lint

# These packages have deadlines on the host's clock, so they run one at a time and after the others.
REAL_TIME_PACKAGES := cmd/dutyd cmd/dutysim internal/httpapi/integration test/ntp test/slowlink
UNIT_PACKAGES = $(filter-out $(addprefix %/,$(REAL_TIME_PACKAGES)),$(shell go list ./...))
test: test-unit test-real-time
test-unit:
	go test -timeout 20m $(UNIT_PACKAGES)
	cd test/conformance && go test ./...
test-real-time:
	go test -p 1 -parallel 8 $(addprefix ./,$(REAL_TIME_PACKAGES))

# Needs a C compiler. The deterministic simulation runs on one goroutine, so it cannot race. The end-to-end test of dutysim only
# starts binaries that it builds without the race detector.
test-race: test-unit-race test-synctest-race test-real-time-race
test-unit-race:
	go test -race -timeout 40m $(filter-out %/sim/deterministic %/sim/seeds $(SYNCTEST_PACKAGES),$(UNIT_PACKAGES))
# Go 1.26's race detector crashes if two threads run timers of one synctest bubble. It also detects races on one thread.
SYNCTEST_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/testing\/synctest/ {print $$1}')
test-synctest-race:
	go test -race -cpu 1 -timeout 40m $(SYNCTEST_PACKAGES)
test-real-time-race:
	go test -race -p 1 -parallel 4 -skip '^TestRunReportsUpgrades' $(addprefix ./,$(REAL_TIME_PACKAGES))

test-scenarios: build
	set -e; for name in fallback restarts replicas test/scenarios/justified-reorg.yaml test/scenarios/chaos.yaml; do bin/dutysim run $$name $(DUTYSIM_FLAGS); done

# 1,000 subscribers reconnect at once.
test-chaos: build
	go test -count 1 ./test/scenarios -dutysim="$(CURDIR)/bin/dutysim"

# Ignores DUTYSIM_FLAGS, so that the stores are on the checkout's disk. 12 s slots leave a sync the window that it has in production.
test-disk-scenario: build
	bin/dutysim run demo --set chain.slot_duration=12s --output-dir bin/disk-scenario

test-experiments:
	cd experiments && go test ./...

SCENARIO_PARALLELISM ?= 2
test-mutation: test-simulation-mutants test-process-mutants
test-simulation-mutants:
	go test -count 1 -timeout 30m ./test/mutation -mutants -run TestSimulation
test-process-mutants:
	go test -count 1 -timeout 20m -parallel $(SCENARIO_PARALLELISM) ./test/mutation -mutants -run TestProcesses

SEED_COUNT ?= 10000
simulate:
	go run ./internal/sim/seeds run --count $(SEED_COUNT) --slots 1000

# The default unpacks Debian's package without installing it, so that no time service starts on this host.
CHRONYD ?= bin/chrony/usr/sbin/chronyd
bin/chrony/usr/sbin/chronyd:
	mkdir -p bin/chrony
	cd bin/chrony && apt-get download chrony && dpkg -x chrony_*.deb .
test-chrony: build $(CHRONYD)
	go test -tags chrony -count 1 -v ./test/chrony -chronyd "$(abspath $(CHRONYD))" -dutyd "$(CURDIR)/bin/dutyd"

# The default unpacks Debian's package without installing it, so that no web server starts on this host.
NGINX ?= bin/nginx/usr/sbin/nginx
bin/nginx/usr/sbin/nginx:
	mkdir -p bin/nginx
	cd bin/nginx && apt-get download nginx && dpkg -x nginx_*.deb .
test-nginx: build $(NGINX)
	go test -tags nginx -count 1 -v ./test/nginx -nginx "$(abspath $(NGINX))" -dutyd "$(CURDIR)/bin/dutyd"

test-eventsource:
	npm install --prefix bin/eventsource --no-save --no-audit --no-fund --ignore-scripts eventsource@4.1.0
	NODE_PATH="$(CURDIR)/bin/eventsource/node_modules" go test -count 1 -v -run EventSource ./internal/httpapi/integration

TSC := examples/signer/node_modules/.bin/tsc
$(TSC): examples/signer/package.json
	npm install --prefix examples/signer --no-package-lock --no-audit --no-fund --ignore-scripts
	touch $@
test-signer: $(TSC)
	$(TSC) --project examples/signer
	node --test examples/signer/*.test.js

# The first run installs Lodestar (410 MB), which needs Node.js 24.
LODESTAR_DIR ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/dutyd/lodestar-2.2.0
# Lodestar reads each LODESTAR_ variable as a flag, and refuses unknown ones.
unexport LODESTAR_DIR
install-lodestar:
	test/lodestar/install.sh "$(LODESTAR_DIR)"
test-lodestar: build install-lodestar $(TSC)
	ln -sfn "$(abspath $(LODESTAR_DIR))/node_modules" test/lodestar/node_modules
	$(TSC) --project test/lodestar
	go test -tags lodestar -count 1 -timeout 24m -parallel 8 -v ./test/lodestar -lodestar "$(abspath $(LODESTAR_DIR))/node_modules/.bin/lodestar"

# Needs helm, kube-apiserver and etcd on PATH: conda-forge has kubernetes-helm, kubernetes-server and etcd.
test-helm: build
	go test -tags helm -count 1 ./test/helm -dutyd "$(CURDIR)/bin/dutyd"

test-deploy:
	go test -tags deploy -count 1 ./test/deploy

# Builds the earlier releases from this repository's history.
RELEASE_COMMIT_0.1.0 := d34e4db
RELEASE_COMMIT_0.2.0 := 90bd462
RELEASE_COMMIT_0.3.0 := 861022f
RELEASE_COMMIT_0.4.0 := 0603a58b
RELEASE_BINARIES := bin/0.1.0/dutyd bin/0.2.0/dutyd bin/0.3.0/dutyd bin/0.4.0/dutyd
$(RELEASE_BINARIES): bin/%/dutyd:
	mkdir -p $(@D)/source
	git archive $(RELEASE_COMMIT_$*) | tar -x -C $(@D)/source
	cd $(@D)/source && CGO_ENABLED=0 go build -trimpath -buildvcs=false -o ../dutyd ./cmd/dutyd
test-upgrade: build $(RELEASE_BINARIES)
	go test -tags upgrade -count 1 ./test/upgrade -dutyd "$(CURDIR)/bin/dutyd" \
		-format-2 "$(CURDIR)/bin/0.2.0/dutyd,$(CURDIR)/bin/0.3.0/dutyd" -format-3 "$(CURDIR)/bin/0.4.0/dutyd" \
		-release "$(CURDIR)/bin/0.1.0/dutyd" -release-source "$(CURDIR)/bin/0.1.0/source"

# Needs Python 3.11, ruff and prometheus, and six idle processors per script.
test-repro: build
	ruff check --no-cache test/repro
	go test -tags repro -count 1 -v ./test/repro

test-install:
	go test -tags install -count 1 -timeout 30m ./test/install

# CI does not run this: it takes 4 minutes, many idle cores and 30 GiB. For example: HISTORY_FLAGS="-run TestHistory/node"
test-history: build
	go test -tags history -count 1 -timeout 40m -parallel 60 -v ./test/history $(HISTORY_FLAGS) \
		-bin-dir "$(CURDIR)/bin" -output-dir "$(CURDIR)/bin/history"

# Linux only. For example: make bench BENCH_FLAGS="-cases stream-40k -slots 32"
bench: build
	go run ./bench $(BENCH_FLAGS)

bench-smoke: build
	go run ./bench -smoke

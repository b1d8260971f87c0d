.PHONY: build demo test lint

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/dutysim run demo

test:
	go test ./...

lint:
	go vet ./...
	golangci-lint run ./...

.PHONY: test-eventsource
test-eventsource:
	npm install --prefix bin/eventsource --no-save --no-audit --no-fund --ignore-scripts eventsource@4.1.0
	NODE_PATH="$(CURDIR)/bin/eventsource/node_modules" go test -count=1 -v -run EventSource ./internal/httpapi/integration

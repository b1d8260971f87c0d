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

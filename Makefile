BUF ?= go run github.com/bufbuild/buf/cmd/buf@v1.75.0
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

.PHONY: build test race lint generate

build:
	CGO_ENABLED=0 go build -o bin/hollowbrook ./cmd/hollowbrook

test:
	go test ./...

race:
	go test -race ./...

lint:
	go vet ./...
	$(GOLANGCI_LINT) run

generate:
	$(BUF) generate

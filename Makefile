BUF ?= go run github.com/bufbuild/buf/cmd/buf@v1.75.0
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

VERSION = $(shell go run ./cmd/hollowbrook --version | cut -d" " -f3)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64

.PHONY: build test race lint lint-go lint-shell generate release

build:
	CGO_ENABLED=0 go build -o bin/hollowbrook ./cmd/hollowbrook

test:
	go test ./...

race:
	go test -race -timeout 30m ./...

lint: lint-go lint-shell

lint-go:
	go vet ./...
	$(GOLANGCI_LINT) run
	cd benchmarks/etcd && go vet ./... && $(GOLANGCI_LINT) run

lint-shell:
	shellcheck .ci/run .ci/isolate $$(find benchmarks -name '*.sh')

generate:
	$(BUF) generate

# One archive per platform in dist/, with checksums and the licences of the linked modules.
release:
	rm -rf dist && mkdir dist
	{ printf '==== uPlot\n\n' && cat internal/operator/webassets/uPlot.LICENSE && \
		go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/hollowbrook | sort -u | \
		while read -r module directory; do \
			printf '\n==== %s\n\n' "$$module" && \
			find "$$directory" -maxdepth 1 -type f \( -iname 'licen*' -o -iname 'notice*' \) -exec cat {} + || exit 1; \
		done; } > dist/THIRD_PARTY_LICENSES
	for platform in $(PLATFORMS); do \
		name=hollowbrook-$(VERSION)-$${platform%/*}-$${platform#*/}; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} \
			go build -trimpath -o dist/$$name/hollowbrook ./cmd/hollowbrook && \
		cp -R README.md CHANGELOG.md LICENSE docs deploy scenarios dist/$$name && \
		rm dist/$$name/scenarios/*.go dist/$$name/deploy/*.go && cp dist/THIRD_PARTY_LICENSES dist/$$name && \
		tar -C dist -czf dist/$$name.tar.gz $$name && rm -r dist/$$name || exit 1; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

version: v2
inputs:
  - directory: internal/protocol/wire/pb
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: internal/protocol/wire/pb
    opt: paths=source_relative

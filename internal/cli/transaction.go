package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
)

// maxTransactionFileSize admits the largest transaction with every byte written as a JSON escape.
const maxTransactionFileSize = 7 * client.MaxTransactionSize

// operationInput is one operation in a transaction's file. A nil field is absent.
type operationInput struct {
	Op         string  `json:"op"`
	Key        *string `json:"key"`
	Value      *string `json:"value"`
	Delta      *int64  `json:"delta"`
	IfAbsent   bool    `json:"if_absent"`
	IfPresent  bool    `json:"if_present"`
	IfRevision *uint64 `json:"if_revision"`
	IfValue    *string `json:"if_value"`
	TTL        *string `json:"ttl"`
	InitialTTL *string `json:"initial_ttl"`
	KeepTTL    bool    `json:"keep_ttl"`
	Min        *int64  `json:"min"`
	Max        *int64  `json:"max"`
}

// transactionDocument is the JSON form of a transaction's outcome.
type transactionDocument struct {
	Status  string           `json:"status"`
	Results []recordDocument `json:"results,omitempty"`
	// FailedIndex and Failure describe the operation that made the transaction fail.
	FailedIndex *int            `json:"failed_index,omitempty"`
	Failure     *recordDocument `json:"failure,omitempty"`
}

func newTransactionCommand() *cobra.Command {
	data := newDataCommand(&cobra.Command{
		Use: "transaction FILE", Short: "Apply operations on several keys, all or none", Args: cobra.ExactArgs(1),
		Long: `Apply the operations of a JSON file, or of standard input if FILE is -, at one instant or not at all.

Each operation has "op" and "key". Its other fields are:
  get, check, delete   none
  put                  "value"; optionally "ttl" (such as "10m") or "keep_ttl"
  increment            optionally "delta" (default 1), "min", "max", and "ttl" or "initial_ttl"
  expire               "ttl"
Any operation may have, and check needs, one of "if_absent", "if_present", "if_revision" and "if_value".
--hex and --escaped apply to the keys and values in the file.`,
		Example: `  hollowbrook transaction - --dir /tmp/cluster <<'END'
  {"operations": [
    {"op": "put", "key": "seat/A1", "value": "alice", "if_absent": true, "ttl": "10m"},
    {"op": "put", "key": "seat/A2", "value": "alice", "if_absent": true, "ttl": "10m"},
    {"op": "increment", "key": "limit/alice", "delta": 2, "max": 8}]}
END`,
	})
	return data.setWriteAction(0,
		func(ctx context.Context, store *client.Client, _ [][]byte, options []client.Option) error {
			inputs, err := readTransactionFile(data.Flags().Arg(0), data.InOrStdin())
			if err != nil {
				return err
			}
			operations := make([]client.Operation, len(inputs))
			for index := range inputs {
				operations[index], err = inputs[index].buildOperation(data.keyFlags)
				if err != nil {
					return fmt.Errorf("operation %d: %w", index, err)
				}
			}
			results, err := store.Transact(ctx, operations, options...)
			if err != nil {
				return data.printTransactionFailure(inputs, err)
			}
			return data.printTransactionResults(inputs, results)
		})
}

func readTransactionFile(path string, standardInput io.Reader) (inputs []operationInput, err error) {
	var contents []byte
	if path == "-" {
		path = "standard input"
		contents, err = inputfile.ReadFrom(standardInput, path, maxTransactionFileSize)
	} else {
		contents, err = inputfile.Read(path, maxTransactionFileSize)
	}
	if err != nil {
		return nil, err
	}
	inputs, err = parseTransaction(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return inputs, nil
}

// parseTransaction decodes one operation at a time, so that it refuses a long list at the limit.
func parseTransaction(contents []byte) (inputs []operationInput, err error) {
	if !utf8.Valid(contents) {
		return nil, errors.New("the text is not UTF-8; write other bytes with --hex or --escaped")
	}
	decoder := json.NewDecoder(bytes.NewReader(contents))
	decoder.DisallowUnknownFields()
	if err := expectTokens(decoder, json.Delim('{'), "operations", json.Delim('[')); err != nil {
		return nil, err
	}
	for decoder.More() {
		if len(inputs) == client.MaxTransactionOperations {
			return nil, fmt.Errorf("the transaction exceeds the limit of %d operations", client.MaxTransactionOperations)
		}
		var input operationInput
		if err := decoder.Decode(&input); err != nil {
			return nil, fmt.Errorf("operation %d: %w", len(inputs), err)
		}
		inputs = append(inputs, input)
	}
	if err := expectTokens(decoder, json.Delim(']'), json.Delim('}')); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("text follows the transaction")
	}
	return inputs, checkStrictJSON(contents)
}

// checkStrictJSON refuses what encoding/json silently gives another meaning: a repeated name, a name in another
// case, a null, and an unpaired surrogate.
func checkStrictJSON(contents []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(contents))
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		kind, tokenCount := decoder.StackIndex(decoder.StackDepth())
		pointer := decoder.StackPointer()
		switch name := pointer.LastToken(); {
		case kind != '{':
		case token.Kind() == 'n':
			return fmt.Errorf("operation %s: %q is null; give it a value or omit it", pointer.Parent().LastToken(), name)
		case tokenCount%2 == 1 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_") != "":
			return fmt.Errorf("operation %s: unknown field %q", pointer.Parent().LastToken(), name)
		}
	}
}

func expectTokens(decoder *json.Decoder, expectedTokens ...json.Token) error {
	for _, expected := range expectedTokens {
		token, err := decoder.Token()
		if err != nil || token != expected {
			return fmt.Errorf(`expected JSON of the form {"operations": [...]}, with %v near byte %d`,
				expected, decoder.InputOffset())
		}
	}
	return nil
}

func (i *operationInput) buildOperation(notation *keyFlags) (none client.Operation, err error) {
	switch {
	case i.Key == nil:
		return none, errors.New(`"key" is missing`)
	case (i.Value != nil) != (i.Op == "put"):
		return none, errors.New(`put needs "value", and no other operation takes it`)
	case i.Delta != nil && i.Op != "increment":
		return none, errors.New(`only increment takes "delta"`)
	}
	decoded, err := notation.parseArguments(*i.Key, valueOr(i.Value, ""), valueOr(i.IfValue, ""))
	if err != nil {
		return none, err
	}
	key := string(decoded[0])
	ttl, ttlError := time.ParseDuration(valueOr(i.TTL, "0"))
	initialTTL, initialTTLError := time.ParseDuration(valueOr(i.InitialTTL, "0"))
	if err := errors.Join(ttlError, initialTTLError); err != nil {
		return none, err
	}
	options := i.listOptions(decoded[2], ttl, initialTTL)
	switch i.Op {
	case "get":
		return client.Get(key, options...), nil
	case "check":
		if len(options) != 1 {
			return none, errors.New("check takes exactly one condition")
		}
		return client.Check(key, options[0]), nil
	case "put":
		return client.Put(key, decoded[1], options...), nil
	case "delete":
		return client.Delete(key, options...), nil
	case "increment":
		return client.Increment(key, valueOr(i.Delta, 1), options...), nil
	case "expire":
		if i.TTL == nil {
			return none, errors.New(`expire needs "ttl"`)
		}
		return client.Expire(key, ttl, options...), nil
	}
	return none, fmt.Errorf(`"op" is %.64q, expected get, check, put, delete, increment or expire`, i.Op)
}

func (i *operationInput) listOptions(expectedValue []byte, ttl, initialTTL time.Duration) (options []client.Option) {
	addIf := func(isSelected bool, option client.Option) {
		if isSelected {
			options = append(options, option)
		}
	}
	addIf(i.IfAbsent, client.IfAbsent())
	addIf(i.IfPresent, client.IfPresent())
	addIf(i.IfRevision != nil, client.IfRevision(valueOr(i.IfRevision, 0)))
	addIf(i.IfValue != nil, client.IfValue(expectedValue))
	addIf(i.TTL != nil && i.Op != "expire", client.WithTTL(ttl))
	addIf(i.InitialTTL != nil, client.WithInitialTTL(initialTTL))
	addIf(i.KeepTTL, client.KeepTTL())
	addIf(i.Min != nil, client.WithLowerBound(valueOr(i.Min, 0)))
	addIf(i.Max != nil, client.WithUpperBound(valueOr(i.Max, 0)))
	return options
}

func valueOr[Value any](pointer *Value, fallback Value) Value {
	if pointer == nil {
		return fallback
	}
	return *pointer
}

// getKey returns the key of an input from which buildOperation has succeeded.
func (i *operationInput) getKey(notation *keyFlags) []byte {
	decoded, _ := notation.parseArguments(*i.Key)
	return decoded[0]
}

func (d *dataCommand) printTransactionResults(inputs []operationInput, results []client.Result) error {
	document := transactionDocument{Status: "ok"}
	texts := make([]string, len(results))
	for index, result := range results {
		input := &inputs[index]
		record := newRecordDocument(input.getKey(d.keyFlags), result.Revision, result.ExpiresAt)
		record.Status = "ok"
		switch {
		case input.Op == "put":
			texts[index] = fmt.Sprintf("stored at revision %d", result.Revision)
		case input.Op == "increment":
			record.Counter = &result.Counter
			texts[index] = fmt.Sprint(result.Counter)
		case !result.Found:
			record.Status = "not_found"
			texts[index] = "(absent)"
		case input.Op == "get":
			record.setValue(result.Value)
			texts[index] = d.formatBytes(result.Value)
		default:
			texts[index] = "ok"
		}
		document.Results = append(document.Results, record)
	}
	return printResult(d.Command, document, func(output io.Writer) {
		for index, text := range texts {
			printRow(output, inputs[index].Op, d.formatBytes(inputs[index].getKey(d.keyFlags)), text)
		}
	})
}

// printTransactionFailure prints the cluster's answer under --json, if err is one, and returns err with its details.
func (d *dataCommand) printTransactionFailure(inputs []operationInput, err error) error {
	document := transactionDocument{Status: getFailureStatus(err)}
	if failure, hasOperation := errors.AsType[*client.OperationError](err); hasOperation {
		input := &inputs[failure.Index]
		record := newRecordDocument([]byte(failure.Key), failure.Result.Revision, failure.Result.ExpiresAt)
		detail := d.describeFailure(&record, failure.Result, err, input.Op != "check")
		document.FailedIndex = &failure.Index
		document.Failure = &record
		err = fmt.Errorf(`operation %d, %s "%.200s": %w%s`,
			failure.Index, input.Op, d.formatBytes([]byte(failure.Key)), failure.Unwrap(), detail)
	}
	if document.Status == "" {
		return err
	}
	return errors.Join(err, printResult(d.Command, document, func(io.Writer) {}))
}

package gateway

import (
	"bytes"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The commands of this file compute their writes from records that they read, so each runs in a job.

// replaceValue stores value, and keeps the key's expiry.
func replaceValue(c *scope, key, value []byte) {
	operation := newPut(key, value)
	operation.Flags |= wire.FlagKeepExpiry
	c.queueOperation(&operation, replyNothing)
}

func runMultiSetIfAbsent(c *scope, arguments [][]byte) {
	if len(arguments)%2 == 0 {
		c.replyArityError("msetnx")
		return
	}
	for pair := range slices.Chunk(arguments[1:], 2) {
		if c.getView().GetRecord(pair[0]).Present {
			c.reply().WriteInteger(0)
			return
		}
	}
	c.queuePuts(arguments[1:])
	c.reply().WriteInteger(1)
}

func runAppend(c *scope, arguments [][]byte) {
	view := c.getView()
	offset := len(view.GetRecord(arguments[1]).Value)
	c.reply().WriteInteger(int64(view.WriteRange(arguments[1], offset, arguments[2])))
}

func runSetRange(c *scope, arguments [][]byte) {
	offset, isValid := resp.ParseInteger(arguments[2])
	patch := arguments[3]
	switch {
	case !isValid:
		c.replyError(errorNotInteger)
	case offset < 0:
		c.replyError("ERR offset is out of range")
	case len(patch) == 0:
		c.reply().WriteInteger(int64(len(c.getView().GetRecord(arguments[1]).Value)))
	case offset > int64(wire.MaxValueSize-len(patch)):
		c.replyError(fmt.Sprintf("ERR string exceeds maximum allowed size (%d bytes)", wire.MaxValueSize))
	default:
		c.reply().WriteInteger(int64(c.getView().WriteRange(arguments[1], int(offset), patch)))
	}
}

// Redis adds the long doubles of x86-64. The exponents are those of [big.Float.MantExp].
const (
	longDoubleBits        = 64
	minLongDoubleExponent = -16445
	maxLongDoubleExponent = 16384
)

// floatSyntax matches what strtold accepts, except NaN. Its groups are a decimal and a hexadecimal mantissa.
var floatSyntax = regexp.MustCompile(
	`^[+-]?(?:inf(?:inity)?|(\d+\.?\d*|\.\d+)(?:e[+-]?\d+)?|0x([\da-f]+\.?[\da-f]*|\.[\da-f]+)(?:p[+-]?\d+)?)$`)

// parseLongDouble returns nil unless text is a number within the range of a long double, or an infinity.
func parseLongDouble(text []byte) *big.Float {
	const maxSize = 5 << 10
	if len(text) >= maxSize {
		return nil
	}
	groups := floatSyntax.FindStringSubmatch(strings.ToLower(string(text)))
	if groups == nil {
		return nil
	}
	number := new(big.Float).SetPrec(longDoubleBits)
	switch mantissa := groups[1] + groups[2]; {
	case mantissa == "":
		return number.SetInf(text[0] == '-')
	case strings.Trim(mantissa, "0.") == "":
		return number
	}
	if _, _, err := number.Parse(groups[0], 0); err != nil || number.IsInf() || number.Sign() == 0 {
		return nil
	}
	if exponent := number.MantExp(nil); exponent < minLongDoubleExponent || exponent > maxLongDoubleExponent {
		return nil
	}
	return number
}

func runIncrementByFloat(c *scope, arguments [][]byte) {
	current := []byte("0")
	if record := c.getView().GetRecord(arguments[1]); record.Present {
		current = record.Value
	}
	switch sum, delta := parseLongDouble(current), parseLongDouble(arguments[2]); {
	case sum == nil || delta == nil:
		c.replyError("ERR value is not a valid float")
	case sum.IsInf() || delta.IsInf() || sum.Add(sum, delta).MantExp(nil) > maxLongDoubleExponent:
		c.replyError("ERR increment would produce NaN or Infinity")
	default:
		text := strings.TrimSuffix(strings.TrimRight(sum.Text('f', 17), "0"), ".")
		if text == "-0" {
			text = "0"
		}
		replaceValue(c, arguments[1], []byte(text))
		c.reply().WriteStrings(text)
	}
}

func runRename(c *scope, arguments [][]byte) {
	if !c.getView().GetRecord(arguments[1]).Present {
		c.replyError(errorNoSuchKey)
		return
	}
	moveRecord(c, arguments[1], arguments[2])
	c.reply().WriteStatus("OK")
}

func runRenameIfAbsent(c *scope, arguments [][]byte) {
	switch view := c.getView(); {
	case !view.GetRecord(arguments[1]).Present:
		c.replyError(errorNoSuchKey)
	case view.GetRecord(arguments[2]).Present:
		c.reply().WriteInteger(0)
	default:
		moveRecord(c, arguments[1], arguments[2])
		c.reply().WriteInteger(1)
	}
}

func moveRecord(c *scope, source, target []byte) {
	if !bytes.Equal(source, target) {
		c.getView().MoveRecord(source, target)
	}
}

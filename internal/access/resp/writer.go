package resp

import "strconv"

// Writer appends replies to Buffer.
type Writer struct {
	Buffer []byte
	// IsRESP3 selects version 3 of the protocol.
	IsRESP3 bool
}

func (w *Writer) writeHeader(kind byte, number int64) {
	w.Buffer = append(strconv.AppendInt(append(w.Buffer, kind), number, 10), '\r', '\n')
}

// WriteStatus writes a simple string, which contains no line break.
func (w *Writer) WriteStatus(text string) {
	w.Buffer = append(append(append(w.Buffer, '+'), text...), '\r', '\n')
}

// WriteError writes an error, with a space for each line break in message.
func (w *Writer) WriteError(message string) {
	w.Buffer = append(w.Buffer, '-')
	for _, character := range []byte(message) {
		if character == '\r' || character == '\n' {
			character = ' '
		}
		w.Buffer = append(w.Buffer, character)
	}
	w.Buffer = append(w.Buffer, '\r', '\n')
}

// WriteInteger writes an integer.
func (w *Writer) WriteInteger(value int64) { w.writeHeader(':', value) }

// WriteBulk writes a bulk string.
func (w *Writer) WriteBulk(value []byte) {
	w.writeHeader('$', int64(len(value)))
	w.Buffer = append(append(w.Buffer, value...), '\r', '\n')
}

// WriteBulkHeader announces a bulk string of size bytes. The caller supplies them, and then CRLF.
func (w *Writer) WriteBulkHeader(size int) { w.writeHeader('$', int64(size)) }

// WriteStrings writes each value as a bulk string, without a header.
func (w *Writer) WriteStrings(values ...string) {
	for _, value := range values {
		w.WriteBulk([]byte(value))
	}
}

// WriteText writes text for people: a verbatim string in version 3, else a bulk string.
func (w *Writer) WriteText(text string) {
	if !w.IsRESP3 {
		w.WriteStrings(text)
		return
	}
	text = "txt:" + text
	w.writeHeader('=', int64(len(text)))
	w.Buffer = append(append(w.Buffer, text...), '\r', '\n')
}

// WriteNull writes the reply for an absent value.
func (w *Writer) WriteNull() {
	if w.IsRESP3 {
		w.Buffer = append(w.Buffer, "_\r\n"...)
	} else {
		w.writeHeader('$', -1)
	}
}

// WriteArrayHeader announces elementCount replies.
func (w *Writer) WriteArrayHeader(elementCount int) { w.writeHeader('*', int64(elementCount)) }

// WriteMapHeader announces pairCount keys, each followed by its value.
func (w *Writer) WriteMapHeader(pairCount int) {
	if w.IsRESP3 {
		w.writeHeader('%', int64(pairCount))
	} else {
		w.WriteArrayHeader(2 * pairCount)
	}
}

// WriteSetHeader announces memberCount replies that have no order.
func (w *Writer) WriteSetHeader(memberCount int) {
	if w.IsRESP3 {
		w.writeHeader('~', int64(memberCount))
	} else {
		w.WriteArrayHeader(memberCount)
	}
}

// WriteNullArray writes the reply for an absent array.
func (w *Writer) WriteNullArray() {
	if w.IsRESP3 {
		w.WriteNull()
	} else {
		w.WriteArrayHeader(-1)
	}
}

// WriteBoolean writes a boolean in version 3, else 1 or 0.
func (w *Writer) WriteBoolean(value bool) {
	switch {
	case w.IsRESP3 && value:
		w.Buffer = append(w.Buffer, "#t\r\n"...)
	case w.IsRESP3:
		w.Buffer = append(w.Buffer, "#f\r\n"...)
	case value:
		w.WriteInteger(1)
	default:
		w.WriteInteger(0)
	}
}

// WriteDouble writes the text of a floating-point number: as a double in version 3, else as a bulk string.
func (w *Writer) WriteDouble(text []byte) { w.writeNumber(',', text) }

// WriteBigNumber writes the digits of an integer: as a big number in version 3, else as a bulk string.
func (w *Writer) WriteBigNumber(digits []byte) { w.writeNumber('(', digits) }

func (w *Writer) writeNumber(kind byte, text []byte) {
	if w.IsRESP3 {
		w.Buffer = append(append(append(w.Buffer, kind), text...), '\r', '\n')
	} else {
		w.WriteBulk(text)
	}
}

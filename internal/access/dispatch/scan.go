package dispatch

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// VisitScanPage calls visit for each record in encoded, the value of a scan's result, and returns
// the key at which the scan continues, which is empty at its end. All byte slices alias encoded.
func VisitScanPage(encoded []byte, visit func(*wire.Record)) (resumeKey []byte, err error) {
	var page wire.ScanPage
	var record wire.Record
	err = page.Decode(encoded)
	for rest := page.Records; err == nil && len(rest) > 0; {
		var size int
		size, err = record.Decode(rest)
		if err == nil {
			visit(&record)
			rest = rest[size:]
		}
	}
	if err != nil {
		return nil, &Error{Cause: err}
	}
	return page.ResumeKey, nil
}

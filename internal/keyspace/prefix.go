package keyspace

// MeasureCommonPrefix returns the number of leading bytes that a and b share.
func MeasureCommonPrefix(a, b []byte) (size int) {
	for size < min(len(a), len(b)) && a[size] == b[size] {
		size++
	}
	return size
}

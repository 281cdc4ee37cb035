package datapath

import "github.com/cespare/xxhash/v2"

const (
	// keyFilterWordCount words take 1 MiB. With maxFilteredKeyCount keys, 2% of all other keys pass.
	keyFilterWordCount  = 1 << 17
	maxFilteredKeyCount = 1 << 19
)

// keyFilter is a Bloom filter of the keys in importing spans that the store probably has records of. It
// only saves time: the store returns an operation whose record it lacks. The zero value is empty.
type keyFilter struct {
	words    []uint64
	keyCount int
}

func hashFilteredKey(key []byte) (wordIndex, mask uint64) {
	hash := xxhash.Sum64(key)
	return hash % keyFilterWordCount, 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}

// add forgets all other keys if the filter is full.
func (f *keyFilter) add(key []byte) {
	if f.words == nil || f.keyCount == maxFilteredKeyCount {
		*f = keyFilter{words: make([]uint64, keyFilterWordCount)}
	}
	if index, mask := hashFilteredKey(key); f.words[index]&mask != mask {
		f.words[index] |= mask
		f.keyCount++
	}
}

func (f *keyFilter) mayContain(key []byte) bool {
	if f.words == nil {
		return false
	}
	index, mask := hashFilteredKey(key)
	return f.words[index]&mask == mask
}

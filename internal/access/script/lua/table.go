package lua

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// What a table is charged. A slot includes the box of a number or the header of a string.
const (
	tableBytes     = 128
	arraySlotBytes = 32
	hashSlotBytes  = 96
)

// maxArrayBits bounds the keys that the array part may hold.
const maxArrayBits = 26

// LTable is a table. Scripts can observe a table's layout, through the order of next and the length of an array
// with gaps. So both parts have the sizes, hash functions and collision rule of Valkey's Lua.
type LTable struct {
	objectID
	// Metatable is nil if the table has none.
	Metatable *LTable
	// IsReadOnly makes assignments fail. The raw methods ignore it.
	IsReadOnly bool

	state *LState
	array []LValue
	nodes []hashNode
	// freeLimit is the index from which on no node is free.
	freeLimit int
}

// hashNode is free while its key is Go's nil. A key whose value is [LNil] stays until the next resize.
type hashNode struct {
	key, value LValue
	next       *hashNode
	// index is the position in the hash part.
	index int
}

func (n *hashNode) hasValue() bool { return n.key != nil && n.value != LNil }

// NewTable returns an empty table.
func (s *LState) NewTable() *LTable { return s.CreateTable(0, 0) }

// CreateTable returns an empty table with capacity for arrayLength elements and fieldCount other keys.
func (s *LState) CreateTable(arrayLength, fieldCount int) *LTable {
	s.limits.Charge(tableBytes)
	table := &LTable{objectID: s.allocateID(), state: s}
	table.resizeParts(arrayLength, fieldCount)
	return table
}

// getArrayIndex returns key if the array part could hold it, and otherwise 0.
func getArrayIndex(key LValue) int {
	number, isNumber := key.(LNumber)
	if isNumber && number >= 1 && number <= 1<<maxArrayBits && number == LNumber(int(number)) {
		return int(number)
	}
	return 0
}

// hashString is the 32-bit MurmurHash3 of text, with its length as the seed, as in Valkey.
func hashString(text string) uint32 {
	length := uint32(len(text))
	hash := length
	for ; text != ""; text = text[min(4, len(text)):] {
		var block [4]byte
		copy(block[:], text)
		hash ^= bits.RotateLeft32(binary.LittleEndian.Uint32(block[:])*0xcc9e2d51, 15) * 0x1b873593
		if len(text) >= len(block) {
			hash = bits.RotateLeft32(hash, 13)*5 + 0xe6546b64
		}
	}
	hash ^= length
	hash = (hash ^ hash>>16) * 0x85ebca6b
	hash = (hash ^ hash>>13) * 0xc2b2ae35
	return hash ^ hash>>16
}

// getMainNode returns the node at which the chain of key begins. The hash part must not be empty.
func (t *LTable) getMainNode(key LValue) *hashNode {
	mask := uint32(len(t.nodes) - 1)
	var hash uint32
	switch key := key.(type) {
	case LString:
		hash = hashString(string(key))
	case LBool:
		if key {
			hash = 1
		}
	case LNumber:
		if encoded := math.Float64bits(float64(key)); key != 0 {
			hash = (uint32(encoded) + uint32(encoded>>32)) % (mask | 1)
		}
	case object:
		hash = uint32(key.getID()) % (mask | 1)
	}
	return &t.nodes[hash&mask]
}

func (t *LTable) findNode(key LValue) *hashNode {
	if len(t.nodes) == 0 {
		return nil
	}
	t.state.limits.CheckInterrupt() // A key or a chain can be long.
	node := t.getMainNode(key)
	for node != nil && node.key != key {
		node = node.next
	}
	return node
}

// findSlot returns the storage of the value of key, or nil.
func (t *LTable) findSlot(key LValue) *LValue {
	if index := getArrayIndex(key); index > 0 && index <= len(t.array) {
		return &t.array[index-1]
	}
	if node := t.findNode(key); node != nil {
		return &node.value
	}
	return nil
}

// RawGet returns the value of key, without metamethods.
func (t *LTable) RawGet(key LValue) LValue {
	if text, isString := key.(LString); isString {
		return t.RawGetString(string(text))
	}
	if slot := t.findSlot(key); slot != nil {
		return *slot
	}
	return LNil
}

// RawGetInt is [LTable.RawGet] for an integer.
func (t *LTable) RawGetInt(key int) LValue {
	if key > 0 && key <= len(t.array) {
		return t.array[key-1]
	}
	if len(t.nodes) == 0 {
		return LNil
	}
	return t.RawGet(LNumber(key))
}

// RawGetString is [LTable.RawGet] for a string. It allocates no interface value.
func (t *LTable) RawGetString(key string) LValue {
	if len(t.nodes) == 0 {
		return LNil
	}
	t.state.limits.CheckInterrupt()
	for node := &t.nodes[hashString(key)&uint32(len(t.nodes)-1)]; node != nil; node = node.next {
		if text, isString := node.key.(LString); isString && string(text) == key {
			return node.value
		}
	}
	return LNil
}

// RawSet sets the value of key, without metamethods.
func (t *LTable) RawSet(key, value LValue) { *t.findOrAddSlot(key) = value }

// RawSetInt is [LTable.RawSet] for an integer.
func (t *LTable) RawSetInt(key int, value LValue) {
	if key > 0 && key <= len(t.array) {
		t.array[key-1] = value
	} else {
		t.RawSet(LNumber(key), value)
	}
}

// RawSetString is [LTable.RawSet] for a string.
func (t *LTable) RawSetString(key string, value LValue) { t.RawSet(LString(key), value) }

func (t *LTable) findOrAddSlot(key LValue) *LValue {
	if slot := t.findSlot(key); slot != nil {
		return slot
	}
	if number, isNumber := key.(LNumber); isNumber && math.IsNaN(float64(number)) {
		t.state.RaiseError("table index is NaN")
	} else if key == LNil {
		t.state.RaiseError("table index is nil")
	}
	node := t.allocateNode(key)
	if node == nil {
		t.resizeForKey(key)
		return t.findOrAddSlot(key)
	}
	node.key = key
	node.value = LNil
	return &node.value
}

// allocateNode returns an unused node in the chain of key, or nil if the hash part is full. A key of another chain
// that occupies the main node moves out of it.
func (t *LTable) allocateNode(key LValue) *hashNode {
	if len(t.nodes) == 0 {
		return nil
	}
	main := t.getMainNode(key)
	if !main.hasValue() {
		return main
	}
	for t.freeLimit > 0 && t.nodes[t.freeLimit-1].key != nil {
		t.freeLimit--
	}
	if t.freeLimit == 0 {
		return nil
	}
	free := &t.nodes[t.freeLimit-1]
	free.next = main.next
	previous := t.getMainNode(main.key)
	if previous == main {
		main.next = free
		return free
	}
	for previous.next != main {
		previous = previous.next
	}
	previous.next = free
	free.key = main.key
	free.value = main.value
	main.next = nil
	return main
}

// resizeForKey adds capacity for newKey. The array part gets the largest power of two that is over half full.
func (t *LTable) resizeForKey(newKey LValue) {
	var countsByBits [maxArrayBits + 1]int
	keyCount := 0
	countKey := func(arrayIndex int) {
		keyCount++
		if arrayIndex > 0 {
			countsByBits[bits.Len(uint(arrayIndex-1))]++
		}
	}
	countKey(getArrayIndex(newKey))
	for index, value := range t.array {
		if value != LNil {
			countKey(index + 1)
		}
	}
	for _, node := range t.nodes {
		if node.hasValue() {
			countKey(getArrayIndex(node.key))
		}
	}
	var arrayLength, elementCount, cumulativeCount int
	for bitCount, count := range countsByBits {
		cumulativeCount += count
		if cumulativeCount > 1<<bitCount/2 {
			arrayLength = 1 << bitCount
			elementCount = cumulativeCount
		}
	}
	t.resizeParts(arrayLength, keyCount-elementCount)
}

func (t *LTable) resizeParts(arrayLength, fieldCount int) {
	nodeCount := 0
	if fieldCount > 0 {
		nodeCount = 1 << bits.Len(uint(fieldCount-1))
	}
	oldArray := t.array
	oldNodes := t.nodes
	t.state.limits.Charge(max(arrayLength-len(oldArray), 0)*arraySlotBytes + max(nodeCount-len(oldNodes), 0)*hashSlotBytes)
	t.nodes = make([]hashNode, nodeCount)
	t.freeLimit = nodeCount
	for index := range t.nodes {
		t.nodes[index].index = index
	}
	if arrayLength != len(oldArray) {
		t.array = slices.Repeat([]LValue{LNil}, arrayLength)
		for index := copy(t.array, oldArray); index < len(oldArray); index++ {
			if oldArray[index] != LNil {
				t.RawSetInt(index+1, oldArray[index])
			}
		}
	}
	for _, node := range slices.Backward(oldNodes) {
		if node.hasValue() {
			t.RawSet(node.key, node.value)
		}
	}
}

// storeElements stores elements of a constructor, which follow offset others.
func (t *LTable) storeElements(offset int, elements []LValue) {
	if length := offset + len(elements); length > len(t.array) {
		t.resizeParts(length, len(t.nodes))
	}
	copy(t.array[offset:], elements)
}

// Len is the operator #: an index that has a value while the next has none.
func (t *LTable) Len() int {
	present := 0
	absent := len(t.array)
	if absent == 0 || t.array[absent-1] != LNil {
		present = absent
		for absent++; t.RawGetInt(absent) != LNil; absent *= 2 {
			present = absent
			if absent >= math.MaxInt32/2 {
				return t.CountLeadingElements()
			}
		}
	}
	for absent-present > 1 {
		if middle := (present + absent) / 2; t.RawGetInt(middle) == LNil {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

// CountLeadingElements returns the number of elements before the first nil.
func (t *LTable) CountLeadingElements() (count int) {
	for t.RawGetInt(count+1) != LNil {
		count++
	}
	return count
}

// GetDenseLength returns n and true if the keys are 1 to n, all in the array part. Unlike Next, it allocates nothing.
func (t *LTable) GetDenseLength() (length int, isDense bool) {
	return len(t.array), len(t.nodes) == 0 && !slices.Contains(t.array, LNil)
}

// Next returns the entry after that of key, or the first if key is [LNil]. After the last it returns [LNil].
func (t *LTable) Next(key LValue) (nextKey, value LValue) {
	position := getArrayIndex(key)
	if key != LNil && (position == 0 || position > len(t.array)) {
		node := t.findNode(key)
		if node == nil {
			t.state.RaiseValue(LString("invalid key to 'next'"))
			return LNil, LNil
		}
		position = len(t.array) + node.index + 1
	}
	for ; position < len(t.array); position++ {
		if t.array[position] != LNil {
			return LNumber(position + 1), t.array[position]
		}
	}
	for _, node := range t.nodes[position-len(t.array):] {
		if node.hasValue() {
			return node.key, node.value
		}
	}
	return LNil, LNil
}

// Package script runs the Lua 5.1 scripts of EVAL, with the libraries and conversions of Valkey.
//
// A script reaches nothing but its [Host]. It has no files, clock or loader, and it can modify no value that
// outlives its run. A run is bounded in time, in call depth and in the bytes that it allocates.
package script

import (
	"bytes"
	"container/list"
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

const (
	// MaxSourceSize bounds a script's text, because the compiler cannot be interrupted.
	MaxSourceSize = 64 << 10
	// MaxAllocatedBytes bounds the sum of the allocations of one run, whether or not they are still reachable.
	MaxAllocatedBytes = 32 << 20

	// cacheEntryBytes is the memory of a cached script, besides its code and its strings.
	cacheEntryBytes = 1 << 10
	// sourcePrefix precedes the digest of an entry that has only a source. Such a key is too long for [Engine.Find].
	sourcePrefix = "source:"
)

// The errors with which [Engine.Run] stops a script. The script cannot catch them.
var (
	ErrTimeLimit   = errors.New("the script exceeded its time limit")
	ErrMemoryLimit = fmt.Errorf("the script allocated more than %d MiB", MaxAllocatedBytes>>20)
	ErrNoMemory    = errors.New("the memory budget has no capacity for the script")
)

// Host runs the commands of a script.
type Host interface {
	// RunCommand returns the RESP2 reply to a command. Both slices are valid until the next call. An error stops
	// the script.
	RunCommand(arguments [][]byte) (reply []byte, err error)
}

// Script is a compiled script. It is immutable.
type Script struct {
	// Digest is the SHA-1 of the source, in lower-case hexadecimal.
	Digest string
	// IsReadOnly is set if the first line declares the flag no-writes.
	IsReadOnly bool
	// Source is the text of the script.
	Source []byte
	// prototype is nil in an entry of [Engine.StoreSource].
	prototype *lua.FunctionProto
	size      int
}

// Size returns the memory of the script in bytes.
func (s *Script) Size() int { return s.size }

// Call is one run of a script.
type Call struct {
	Script          *Script
	Keys, Arguments [][]byte
	Host            Host
	Timeout         time.Duration
	// Seed is that of math.random. With equal seeds and equal replies, two runs make equal calls.
	Seed uint64
	// IsInterrupted, unless nil, replaces Timeout. It is called once in pollStepCount steps of the script.
	IsInterrupted func() bool
	// MaxAllocatedBytes is 0, or a lower limit than the constant.
	MaxAllocatedBytes int
}

// Config configures an [Engine].
type Config struct {
	Budget *budget.Budget
	// CacheBytes bounds the compiled scripts. The least recently used are evicted.
	CacheBytes int
	// Concurrency bounds the scripts that compile or run at once.
	Concurrency int
}

// Engine compiles, caches and runs scripts. It is safe for concurrent use.
type Engine struct {
	config Config
	// sandboxes has one element for each script that may start. An element is nil until its first use.
	sandboxes chan *sandbox

	mutex       sync.Mutex
	byDigest    map[string]*list.Element
	recentlyRun list.List
	cachedBytes int
}

// NewEngine returns an engine with an empty cache.
func NewEngine(config Config) *Engine {
	e := &Engine{config: config, sandboxes: make(chan *sandbox, config.Concurrency), byDigest: map[string]*list.Element{}}
	for range config.Concurrency {
		e.sandboxes <- nil
	}
	return e
}

// Find returns the cached script with digest, in either case, or nil.
func (e *Engine) Find(digest []byte) *Script { return e.findEntry("", digest) }

// StoreSource caches a copy of source for [Engine.FindSource], unless its script is cached. It compiles nothing.
func (e *Engine) StoreSource(source []byte) {
	size := len(source) + cacheEntryBytes
	if len(source) > MaxSourceSize || size > e.config.CacheBytes {
		return
	}
	if digest := ComputeDigest(source); e.Find(digest) == nil && e.FindSource(digest) == nil {
		e.addEntry(&Script{Digest: sourcePrefix + string(digest), size: size, Source: bytes.Clone(source)})
	}
}

// FindSource returns what [Engine.StoreSource] has cached for digest, or nil. The caller must not modify it.
func (e *Engine) FindSource(digest []byte) []byte {
	if entry := e.findEntry(sourcePrefix, digest); entry != nil {
		return entry.Source
	}
	return nil
}

func (e *Engine) findEntry(prefix string, digest []byte) *Script {
	digest = bytes.ToLower(digest[:min(len(digest), 2*sha1.Size+1)])
	e.mutex.Lock()
	defer e.mutex.Unlock()
	element := e.byDigest[prefix+string(digest)]
	if element == nil {
		return nil
	}
	e.recentlyRun.MoveToFront(element)
	return element.Value.(*Script)
}

// Load returns the compiled form of source, and caches it. The text of an error is that of Valkey's reply.
func (e *Engine) Load(source []byte) (*Script, error) {
	if len(source) > MaxSourceSize {
		return nil, fmt.Errorf("the script has %d bytes, the limit is %d", len(source), MaxSourceSize)
	}
	digest := ComputeDigest(source)
	if cached := e.Find(digest); cached != nil {
		return cached, nil
	}
	unused := <-e.sandboxes
	compiled, err := compileScript(string(source))
	e.sandboxes <- unused
	if err != nil {
		return nil, err
	}
	if compiled.size > e.config.CacheBytes {
		return nil, fmt.Errorf("the compiled script has %d bytes, the cache has %d", compiled.size, e.config.CacheBytes)
	}
	compiled.Digest = string(digest)
	compiled.Source = bytes.Clone(source)
	e.addEntry(compiled)
	return compiled, nil
}

func (e *Engine) addEntry(entry *Script) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if element := e.byDigest[sourcePrefix+entry.Digest]; element != nil {
		e.removeEntry(element)
	}
	if e.byDigest[entry.Digest] == nil {
		e.evictScripts(e.config.CacheBytes - entry.size)
		e.byDigest[entry.Digest] = e.recentlyRun.PushFront(entry)
		e.cachedBytes += entry.size
		e.config.Budget.Add(entry.size)
	}
}

// Flush empties the cache.
func (e *Engine) Flush() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.evictScripts(0)
}

func (e *Engine) evictScripts(maxBytes int) {
	for e.cachedBytes > maxBytes {
		e.removeEntry(e.recentlyRun.Back())
	}
}

func (e *Engine) removeEntry(element *list.Element) {
	entry := e.recentlyRun.Remove(element).(*Script)
	delete(e.byDigest, entry.Digest)
	e.cachedBytes -= entry.size
	e.config.Budget.Add(-entry.size)
}

// Run runs a script, and writes its reply, which may be an error that it raised, to output. If the host or a limit
// stops the script, Run writes nothing and returns that error. The timeout includes the wait for other scripts.
func (e *Engine) Run(call *Call, output *resp.Writer) error {
	timeout := call.Timeout
	var s *sandbox
	select {
	case s = <-e.sandboxes:
	default:
		startTime := time.Now()
		select {
		case s = <-e.sandboxes:
			timeout -= time.Since(startTime)
		case <-time.After(timeout):
			return ErrTimeLimit
		}
	}
	if s == nil {
		s = newSandbox(e.config.Budget)
	}
	isReusable, err := s.run(call, timeout, output)
	if !isReusable {
		s = nil
	}
	e.sandboxes <- s
	return err
}

// ComputeDigest returns the digest by which EVALSHA names source.
func ComputeDigest(source []byte) []byte {
	sum := sha1.Sum(source)
	return hex.AppendEncode(nil, sum[:])
}

func compileScript(source string) (compiled *Script, err error) {
	compiled = &Script{}
	if strings.HasPrefix(source, "#!") {
		compiled.IsReadOnly, err = parseShebang(source)
		if err != nil {
			return nil, err
		}
		source = source[strings.IndexByte(source, '\n'):]
	}
	compiled.prototype, compiled.size, err = lua.Compile(source)
	if err != nil {
		return nil, errors.New("Error compiling script (new function): " + strings.TrimSpace(err.Error()))
	}
	compiled.size += 2*len(source) + cacheEntryBytes
	return compiled, nil
}

// parseShebang checks the first line of source. The flags other than no-writes have no meaning here.
//
//nolint:staticcheck // The messages are Valkey's.
func parseShebang(source string) (isReadOnly bool, err error) {
	line, _, hasBody := strings.Cut(source, "\n")
	words := strings.Fields(line)
	if !hasBody {
		return false, errors.New("Invalid script shebang")
	}
	if words[0] != "#!lua" {
		return false, fmt.Errorf("Could not find scripting engine '%.128s'", words[0][2:])
	}
	for _, option := range words[1:] {
		flags, isFlags := strings.CutPrefix(option, "flags=")
		if !isFlags {
			return false, fmt.Errorf("Unknown lua shebang option: %.128s", option)
		}
		for flag := range strings.SplitSeq(flags, ",") {
			switch flag {
			case "no-writes":
				isReadOnly = true
			case "", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys":
			default:
				return false, fmt.Errorf("Unexpected flag in script shebang: %.128s", flag)
			}
		}
	}
	return isReadOnly, nil
}

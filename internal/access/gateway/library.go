package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// This file has all that the gateway knows of client libraries. The facts come from their sources and concern their
// default settings. TestResendsAgainstValkey checks their effect.

const (
	goRedisTimeout    = 5 * time.Second
	oldGoRedisTimeout = 3 * time.Second
	redisPyTimeout    = 5 * time.Second
	// The pipelineLimit of go-redis leaves it a second of its timeout to read the refusals.
	maxPipelineLimit        = goRedisTimeout - time.Second
	oldGoRedisPipelineLimit = oldGoRedisTimeout - time.Second
	// maxBurstSize is below the smallest receive window, which divides larger writes.
	maxBurstSize = 32 << 10
	// defaultBufferSize is that of package bufio, which go-redis uses before 9.12.
	defaultBufferSize = 4 << 10
)

// clientProfile is the behaviour of a client library.
type clientProfile struct {
	// callTimeout, unless 0, is how long the write of a whole pipeline may take before the library sends it again.
	// redis-py has it only in redis.asyncio, whose handshake is the same.
	callTimeout time.Duration
	// pipelineLimit, unless 0, is how long after the start of a pipeline its commands may start. The library has
	// callTimeout for all replies too.
	pipelineLimit time.Duration
	// silenceLimit, unless 0, is how long after the last reply a command may run. The library has callTimeout for each
	// reply.
	silenceLimit time.Duration
	// burstSize is the least input without a pause after which more of the same pipeline may be in transit: the
	// library's write buffer, up to maxBurstSize.
	burstSize int
	// mayHaveShortTimeout is set if the library is not known for certain. The default of redis-rb is 1 s.
	mayHaveShortTimeout bool
	// stopsAtAbort is set if abortLine ends its call without a resend.
	stopsAtAbort bool
	// skipsAttributes is set if it ignores an attribute of RESP3 before any reply or element, also with RESP2.
	skipsAttributes bool
	// isMultiplexed is set if it sends without waiting, and resends no answered command.
	isMultiplexed bool
	// waitsForReplies is set if it starts no pipeline before it has all replies, so that its input always ends.
	waitsForReplies bool
	// resendsByFirstReply is set if errorShutdown applies to it.
	resendsByFirstReply bool
	// loadsScriptsFirst is set if it sends SCRIPT, and then a pipeline that relies on the reply.
	loadsScriptsFirst bool
	// raisesErrors is set if its application cannot overlook the error reply of a WATCH.
	raisesErrors bool
}

// libraryVersion is a major and a minor version.
type libraryVersion struct {
	major int
	minor int
}

func (v libraryVersion) isBefore(other libraryVersion) bool {
	return v.major < other.major || (v.major == other.major && v.minor < other.minor)
}

// unknownClient applies to each client that has no row in clientProfiles. Those include the libraries that send no
// CLIENT SETINFO: redis-py 4, ioredis 5.6, iovalkey and redis-cli.
var unknownClient = clientProfile{burstSize: maxBurstSize, mayHaveShortTimeout: true}

// unnamedGoRedis is the name of the row for go-redis 8, 9.0, 9.1 and DisableIdentity. No client can announce it,
// because setName folds the case.
const unnamedGoRedis = "UNNAMED GO-REDIS"

// clientProfiles has the profiles by the LIB-NAME and LIB-VER of CLIENT SETINFO. The first matching row applies.
var clientProfiles = []struct {
	name string
	// endVersion, unless zero, is the first version that does not match. No unknown version matches it.
	endVersion libraryVersion
	profile    clientProfile
}{
	{name: "go-redis", endVersion: libraryVersion{9, 12}, profile: clientProfile{
		callTimeout: oldGoRedisTimeout, pipelineLimit: oldGoRedisPipelineLimit,
		burstSize: defaultBufferSize, resendsByFirstReply: true, stopsAtAbort: true, skipsAttributes: true,
	}},
	{name: "go-redis", endVersion: libraryVersion{9, 22}, profile: clientProfile{
		callTimeout: oldGoRedisTimeout, pipelineLimit: oldGoRedisPipelineLimit,
		burstSize: maxBurstSize, resendsByFirstReply: true, stopsAtAbort: true, skipsAttributes: true,
	}},
	{name: "go-redis", profile: clientProfile{
		callTimeout: goRedisTimeout, pipelineLimit: maxPipelineLimit,
		burstSize: maxBurstSize, resendsByFirstReply: true, stopsAtAbort: true, skipsAttributes: true,
	}},
	{name: unnamedGoRedis, profile: clientProfile{
		callTimeout: oldGoRedisTimeout, pipelineLimit: oldGoRedisPipelineLimit,
		burstSize: maxBurstSize, mayHaveShortTimeout: true, stopsAtAbort: true,
	}},
	{name: "redis-py", endVersion: libraryVersion{8, 0}, profile: clientProfile{
		burstSize: maxBurstSize, waitsForReplies: true, loadsScriptsFirst: true, raisesErrors: true, stopsAtAbort: true,
	}},
	{name: "redis-py", profile: clientProfile{
		callTimeout: redisPyTimeout, silenceLimit: redisPyTimeout - time.Second,
		burstSize: maxBurstSize, waitsForReplies: true, loadsScriptsFirst: true, raisesErrors: true, stopsAtAbort: true,
	}},
	{name: "ioredis", profile: clientProfile{burstSize: maxBurstSize, isMultiplexed: true}},
	{name: "node-redis", profile: clientProfile{burstSize: maxBurstSize, isMultiplexed: true}},
	{name: "lettuce", profile: clientProfile{burstSize: maxBurstSize, isMultiplexed: true}},
}

// library identifies the client library of a connection, and has its profile.
type library struct {
	clientProfile
	name string
	// version is zero while it is unknown.
	version libraryVersion
	// isDecided is set once the client has named its library or ended its handshake.
	isDecided bool
	// hasReadyCheck is set if its handshake has ended with "info".
	hasReadyCheck bool
	// mayBeGoRedis is set if it has no handshake, so that its first command may be a Do of go-redis 8.
	mayBeGoRedis bool
}

// setName takes the value of LIB-NAME, such as "go-redis(,go1.26)".
func (l *library) setName(value []byte) {
	name, _, _ := bytes.Cut(value, []byte("("))
	l.name = getName(name)
	l.isDecided = true
	l.mayBeGoRedis = false
	l.selectProfile()
}

// setVersion takes the value of LIB-VER, such as "9.24.0".
func (l *library) setVersion(value []byte) {
	if _, err := fmt.Sscanf(truncateArgument(value), "%d.%d", &l.version.major, &l.version.minor); err != nil {
		l.version = libraryVersion{}
	}
	l.selectProfile()
}

func (l *library) selectProfile() {
	for _, row := range clientProfiles {
		isEarlier := l.version != libraryVersion{} && l.version.isBefore(row.endVersion)
		if row.name == l.name && (row.endVersion == libraryVersion{} || isEarlier) {
			l.clientProfile = row.profile
			return
		}
	}
	l.clientProfile = unknownClient
}

// recordCommand recognizes unnamedGoRedis by its first commands, which are arrays with lowercase names. Version 8 has
// no "hello". ioredis also writes in lowercase, and ends its handshake with an "info" without arguments.
//
// A Do of go-redis keeps the case of its name. So without a handshake, a lowercase name near the start of a later
// pipeline counts too. pipelineOffset is the size of the input that precedes the command in its pipeline.
func (l *library) recordCommand(arguments [][]byte, isInline bool, pipelineOffset int) {
	if l.isDecided && (!l.mayBeGoRedis || pipelineOffset >= defaultBufferSize) {
		return
	}
	isLowercaseArray := !isInline && bytes.Equal(arguments[0], new(keyword).fold(arguments[0]))
	if l.isDecided {
		if isLowercaseArray {
			l.name = unnamedGoRedis
			l.mayBeGoRedis = false
			l.selectProfile()
		}
		return
	}
	switch name := string(arguments[0]); {
	case name == "hello":
		l.name = unnamedGoRedis
	case name == "auth", name == "select", name == "client", name == "readonly":
	case name == "info" && len(arguments) == 1:
		l.name = ""
		l.hasReadyCheck = true
		l.isDecided = true
	case isLowercaseArray:
		l.name = unnamedGoRedis
		l.isDecided = true
	default:
		l.mayBeGoRedis = !isInline && !isHandshakeCommand(arguments)
		l.isDecided = true
	}
	l.selectProfile()
}

// isHandshakeCommand reports whether a first command shows another library than go-redis 8. It changes the state of its
// connection, so no application sends it to a pool.
func isHandshakeCommand(arguments [][]byte) bool {
	if string(arguments[0]) == "CLIENT" && len(arguments) > 1 {
		return slices.Contains([]string{"setname", "setinfo"}, getName(arguments[1]))
	}
	return slices.Contains([]string{"HELLO", "AUTH", "SELECT"}, string(arguments[0]))
}

// mayBeIORedis reports whether the client may send each script only once on a connection, whatever the replies.
func (l *library) mayBeIORedis() bool {
	return l.name == "ioredis" || l.name == unnamedGoRedis || l.hasReadyCheck
}

// needsStoredSources reports whether the client may rely on the script of an EVAL that has not run. go-redis does not,
// and resends a backlog whose refusal is slow. unnamedGoRedis may be ioredis, which relies on it within MULTI.
func (l *library) needsStoredSources(isInMulti bool) bool {
	return l.pipelineLimit == 0 || (l.name == unnamedGoRedis && isInMulti)
}

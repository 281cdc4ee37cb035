package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

const (
	errorWrongPassword   = "WRONGPASS invalid username-password pair or user is disabled."
	errorNoKeyPermission = "NOPERM No permissions to access a key"
	// maxThrottleDelay is how long the commands of one read wait for their user's rate. A refusal waits as long, or a
	// client that repeats it at once would occupy the gateway.
	maxThrottleDelay = 100 * time.Millisecond
	// scriptTimePerOperation is the run time that counts as one operation, so that a rate also bounds the interpreters
	// that a user occupies.
	scriptTimePerOperation = time.Millisecond
	// A command of sizedCommands counts one operation for each of these amounts that it has.
	argumentsPerOperation     = 64
	argumentBytesPerOperation = 4 << 10
)

// keylessCommands has the commands without listed keys that a user with prefixes may run. Any other is denied to it.
// The handlers of scan, watch, feeds and pub/sub check their keys themselves.
var keylessCommands = []string{
	"auth", "client", "command", "config", "discard", "echo", "exec", "hello", "info", "multi", "ping", "quit", "reset",
	"role", "scan", "script", "select", "time", "unwatch", "watch",
	"feed.read", "feed.snapshot", "psubscribe", "publish", "pubsub", "punsubscribe", "subscribe", "unsubscribe",
}

// sizedCommands has the commands without keys whose work grows with their arguments. Small ones are free, because
// client libraries send them when they connect.
var sizedCommands = []string{"client", "command", "config", "info", "pubsub", "punsubscribe", "script", "unsubscribe"}

func (entry *command) hasKeys() bool { return entry.lastKey != 0 || entry.flags&hasKeyCount != 0 }

// unwrapCommand returns the command that an IDEMPOTENT runs, or any other command itself. It returns nil for an
// IDEMPOTENT that its handler refuses.
func (entry *command) unwrapCommand(arguments [][]byte) (*command, [][]byte) {
	if entry.flags&hasIdempotencyKey == 0 {
		return entry, arguments
	}
	_, wrapped := splitIdempotentArguments(arguments)
	if inner := findCommand(wrapped[0]); inner != nil && inner.hasKeys() && inner.acceptsArgumentCount(len(wrapped)) {
		return inner, wrapped
	}
	return nil, nil
}

// isWithinPrefixes reports whether a command with a valid number of arguments names only keys in prefixes.
func (entry *command) isWithinPrefixes(prefixes users.Prefixes, arguments [][]byte) bool {
	if !prefixes.IsLimited() {
		return true
	}
	switch entry, arguments := entry.unwrapCommand(arguments); {
	case entry == nil:
		return true
	case entry.hasKeys():
		return containsKeys(prefixes, entry.listKeys(arguments))
	default:
		return slices.Contains(keylessCommands, getName(arguments[0]))
	}
}

func containsKeys(prefixes users.Prefixes, keys [][]byte) bool {
	for _, key := range keys {
		if !prefixes.Contains(key) {
			return false
		}
	}
	return true
}

// countOperations returns what a command with a valid number of arguments takes from its user's rate.
func (entry *command) countOperations(arguments [][]byte) int {
	switch entry, arguments := entry.unwrapCommand(arguments); {
	case entry == nil:
		return 0
	case !entry.hasKeys():
		return countKeylessOperations(arguments)
	case entry.lastKey > 0:
		return entry.lastKey
	case entry.flags&hasPairs != 0:
		return len(arguments) / 2
	default:
		return max(len(entry.listKeys(arguments)), 1)
	}
}

// countKeylessOperations omits the keys, channels and pages that a handler counts itself.
func countKeylessOperations(arguments [][]byte) (count int) {
	var buffer keyword
	name := buffer.fold(arguments[0])
	if !slices.ContainsFunc(sizedCommands, func(sized string) bool { return sized == string(name) }) {
		return 0
	}
	if string(name) == "pubsub" && getName(arguments[1]) == "numsub" && len(arguments) > 2 {
		return 0
	}
	if string(name) == "pubsub" || string(name) == "script" { // They use what all users share.
		count = 1
	}
	size := 0
	for _, argument := range arguments {
		size += len(argument)
	}
	return count + len(arguments)/argumentsPerOperation + size/argumentBytesPerOperation
}

// authorizeCommand decides on a command of an authenticated client, or one that needs no authentication. It returns
// false if it has replied with an error.
func (c *connection) authorizeCommand(entry *command, arguments [][]byte) bool {
	switch {
	case entry.role == 0:
		return true
	case c.role < entry.role:
		c.scope.replyNoPermission(getName(arguments[0]))
	case !entry.isWithinPrefixes(c.login.Prefixes, arguments):
		c.scope.replyDenial(getName(arguments[0]), errorNoKeyPermission)
	case c.multi.isOpen: // EXEC counts the commands together, or the admitted ones of an aborted transaction use the rate.
		return true
	default:
		return c.waitForRate(entry.countOperations(arguments))
	}
	return false
}

// authorizeKeys is authorizeCommand for the keys of a command that lists none.
func (c *connection) authorizeKeys(name string, keys [][]byte) bool {
	if !containsKeys(c.login.Prefixes, keys) {
		c.scope.replyDenial(name, errorNoKeyPermission)
		return false
	}
	return c.waitForRate(len(keys))
}

// authorizeSpan is authorizeKeys for the keys of span.
func (c *connection) authorizeSpan(name string, span keyspace.Span) bool {
	return c.checkSpans(name, span) && c.waitForRate(1)
}

// checkSpans returns false if it has denied the command called name, because the grant lacks one of spans.
func (c *connection) checkSpans(name string, spans ...keyspace.Span) bool {
	for _, span := range spans {
		if !c.login.Prefixes.Covers(span) {
			c.scope.replyDenial(name, errorNoKeyPermission)
			return false
		}
	}
	return true
}

// waitForUsers waits until the gateway has received the users, for up to half of the current command's timeout.
func (c *connection) waitForUsers() {
	clock := c.server.platform
	now := clock.Monotonic()
	select {
	case <-c.server.config.Users.Loaded():
	case <-time.After(c.backlog.getDeadline(now) - c.server.config.Timeout/2 - now):
	}
	c.arrivals.advance(clock.Monotonic(), true)
}

// waitForRate is [connection.acquireRate], and returns false if it has replied with its error. Every command on keys
// passes it.
func (c *connection) waitForRate(count int) bool {
	err := c.acquireRate(count)
	if err != nil {
		c.scope.replyNotApplied(err)
	}
	return err == nil
}

func (c *connection) confirmLogin() error {
	err := c.login.Confirm()
	if errors.Is(err, users.ErrNotLoaded) {
		c.waitForUsers()
		err = c.login.Confirm()
	}
	return err
}

// acquireRate waits until the login is confirmed, and its user's rate permits count operations.
func (c *connection) acquireRate(count int) error {
	if count == 0 {
		return nil
	}
	if err := c.confirmLogin(); err != nil {
		return err
	}
	if !c.login.HasRate() {
		c.login.CountAdmitted(count)
		return nil
	}
	clock := c.server.platform
	now := clock.Monotonic()
	// A command that has waited keeps half of its timeout.
	deadline := min(c.input.readTime+maxThrottleDelay, c.backlog.getDeadline(now)-c.server.config.Timeout/2)
	maxDelay := max(deadline-now, 0)
	var overdraft time.Duration
	if len(c.multi.watched) > 0 { // A refusal would waste what the transaction has taken since its WATCH.
		overdraft = users.MaxOverdraft
	}
	delay, isAdmitted := c.login.Reserve(count, now, maxDelay+overdraft)
	if !isAdmitted || delay > maxDelay {
		delay = maxDelay
	}
	if delay > 0 {
		time.Sleep(delay)
		c.arrivals.advance(clock.Monotonic(), true)
	}
	if !isAdmitted {
		return dispatch.ErrRateExceeded
	}
	return nil
}

func (c *scope) replyNoPermission(name string) {
	c.replyDenial(name, fmt.Sprintf("NOPERM User %s has no permissions to run the '%s' command", c.getLogin().Name, name))
}

// replyDenial answers the command called name, which the grant does not permit, with message.
func (c *scope) replyDenial(name, message string) {
	c.recordDenial(name)
	c.replyError(message)
}

// recordDenial counts and logs that the grant does not permit the command called name.
func (c *scope) recordDenial(name string) {
	login := c.getLogin()
	login.CountDenied()
	c.server.commandRefusals.Do(func() {
		c.server.config.Logger.Warn("refused a Redis command", "command", name, "user", login.Name,
			"role", login.Role.String(), "peer", c.getConnection().socket.RemoteAddr().String())
	})
}

// chargeScriptTime takes the time since the monotonic startTime from the user's rate.
func (c *scope) chargeScriptTime(startTime time.Duration) {
	now := c.server.platform.Monotonic()
	c.getLogin().Charge(int((now-startTime)/scriptTimePerOperation), now)
}

// setLogin replaces the connection's login. It is nil until the client has authenticated.
func (c *connection) setLogin(login *users.Login) {
	if c.role != 0 {
		c.pipeline.finishBatches() // The earlier commands run with the earlier grant.
		c.subscriber.checkLogin(login)
	}
	c.login.Release()
	c.login = login
	c.role = 0
	if login == nil {
		return
	}
	c.role = login.Role
	if login.CanWrite() {
		c.caller = c.engine.NewCaller(nil)
	} else {
		c.caller = c.engine.NewReadRoleCaller()
	}
	c.caller.SetLogin(login)
	if c.hasDeparted.Load() {
		c.caller.MarkDeparted()
	}
}

// authenticate logs the connection in, or replies with an error and returns false.
func (c *connection) authenticate(username string, password []byte) bool {
	login, err := c.findLogin(username, password)
	if errors.Is(err, users.ErrNotLoaded) {
		c.waitForUsers()
		login, err = c.findLogin(username, password)
	}
	switch {
	case err == nil:
		c.setLogin(login)
	case errors.Is(err, transport.ErrTooManyConnections):
		c.replyError("ERR max number of clients reached for user " + username)
		c.server.commandRefusals.Do(func() {
			c.server.config.Logger.Warn("refused a Redis connection", "peer", c.socket.RemoteAddr().String(), "error", err)
		})
	case errors.Is(err, transport.ErrCredentialRefused):
		c.refusePassword()
	default:
		c.replyError("ERR " + err.Error())
	}
	return err == nil
}

func (c *connection) findLogin(username string, password []byte) (*users.Login, error) {
	var shared users.SharedPasswords
	if credentials := c.server.config.Credentials; credentials != nil {
		shared = credentials
	} else if username == "default" || username == transport.RoleAdmin.String() {
		return users.GetRoleLogin(transport.RoleAdmin), nil
	}
	return c.server.config.Users.LogIn(username, password, shared, c.login, c.revoke)
}

func (c *connection) refusePassword() {
	c.replyError(errorWrongPassword)
	c.server.passwordRefusals.Do(func() {
		c.server.config.Logger.Warn("refused a Redis password", "peer", c.socket.RemoteAddr().String())
	})
	c.failedLoginCount++
	if c.failedLoginCount >= maxFailedLogins {
		c.closeReason = reasonAuthentication
	}
}

// revoke ends the connection, whose credential is no longer valid. Any goroutine may call it.
func (c *connection) revoke() {
	if !c.isRevoked.Swap(true) {
		c.server.metrics.disconnects.WithLabelValues(reasonRevoked).Inc()
		_ = c.rawSocket.Close() // It fails only for a closed socket.
	}
}

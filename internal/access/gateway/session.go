package gateway

import (
	"bytes"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

const (
	refusalLogInterval = time.Second
	maxFailedLogins    = 10
	maxClientNameSize  = 1 << 10
	errorNoAuth        = "NOAUTH Authentication required."
)

func runPing(c *scope, arguments [][]byte) {
	switch len(arguments) {
	case 1:
		c.reply().WriteStatus("PONG")
	case 2:
		c.replyWithArgument(arguments[1])
	default:
		c.replyArityError("ping")
	}
}

// replyWithArgument writes a large argument from the input, because the budget has reserved no capacity for copies.
func (c *scope) replyWithArgument(argument []byte) {
	if len(argument) < largeValueSize || c.isAtomic() {
		c.reply().WriteBulk(argument)
		return
	}
	c.connection.pipeline.finishBatches()
	c.connection.output.writeValue(argument)
	c.connection.writer.writeOutput()
}

func runQuit(c *connection, _ [][]byte) {
	if c.subscriber.drainSubscriptions() {
		c.reply().WriteStatus("OK")
		c.closeReason = reasonQuit
	}
}

func runReset(c *connection, _ [][]byte) {
	c.pipeline.finishBatches() // Earlier commands reply in the earlier protocol.
	if !c.subscriber.drainSubscriptions() {
		return
	}
	c.multi = multiState{}
	c.output.IsRESP3 = false
	c.name = ""
	if c.server.tlsConfig != nil && c.role != 0 {
		requireAuthentication(c)
	} else if c.role != 0 {
		c.setLogin(users.GetRoleLogin(transport.RoleAdmin))
	}
	c.reply().WriteStatus("RESET")
}

func requireAuthentication(c *connection) {
	c.setLogin(nil)
	c.authenticationLimit = time.Now().Add(min(authenticationTimeout, c.server.config.IdleTimeout))
}

func runSelect(c *scope, arguments [][]byte) {
	switch index, isValid := resp.ParseInteger(arguments[1]); {
	case !isValid:
		c.replyError(errorNotInteger)
	case index != 0:
		c.replyError("ERR DB index is out of range")
	default:
		c.reply().WriteStatus("OK")
	}
}

func runAuth(c *connection, arguments [][]byte) {
	username := []byte("default")
	switch {
	case len(arguments) > 3:
		c.replyError(errorSyntax)
		return
	case len(arguments) == 3:
		username = arguments[1]
	case c.server.config.Credentials == nil:
		c.replyError("ERR AUTH <password> called without any password configured for the default user. Are you sure your " +
			"configuration is correct?")
		return
	}
	if c.authenticate(string(username), arguments[len(arguments)-1]) {
		c.reply().WriteStatus("OK")
	}
}

func runHello(c *connection, arguments [][]byte) {
	protocol := c.getProtocol()
	if len(arguments) > 1 {
		var isValid bool
		protocol, isValid = resp.ParseInteger(arguments[1])
		if !isValid {
			c.replyError("ERR Protocol version is not an integer or out of range")
			return
		} else if protocol != 2 && protocol != 3 {
			c.replyError("NOPROTO unsupported protocol version")
			return
		}
	}
	if !applyHelloOptions(c, arguments[min(len(arguments), 2):]) {
		return
	}
	c.pipeline.finishBatches() // Earlier commands reply in the earlier protocol.
	c.output.IsRESP3 = protocol == 3
	output := c.reply()
	output.WriteMapHeader(7)
	output.WriteStrings("server", "redis", "version", script.CompatibleVersion, "proto")
	output.WriteInteger(protocol)
	output.WriteStrings("id")
	output.WriteInteger(c.id)
	output.WriteStrings("mode", "standalone", "role", "master", "modules")
	output.WriteArrayHeader(0)
}

func (c *connection) getProtocol() int64 { return 2 + countIf(c.output.IsRESP3) }

// applyHelloOptions returns false if it has replied with an error.
func applyHelloOptions(c *connection, options [][]byte) bool {
	var login [][]byte
	clientName := []byte(c.name)
	for len(options) > 0 {
		switch name := getName(options[0]); {
		case name == "auth" && len(options) >= 3:
			login = options[1:3]
			options = options[3:]
		case name == "setname" && len(options) >= 2:
			clientName = options[1]
			options = options[2:]
		default:
			c.replyError("ERR Syntax error in HELLO option '" + truncateArgument(options[0]) + "'")
			return false
		}
	}
	if login != nil && !c.authenticate(string(login[0]), login[1]) {
		return false
	}
	if c.role == 0 {
		c.replyError(
			"NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> " +
				"<pass> " +
				"option can be used to authenticate the client and select the RESP protocol version at the same time")
		return false
	}
	return setClientName(c, clientName)
}

// setClientName returns false if it has replied with an error.
func setClientName(c *connection, name []byte) bool {
	switch {
	case bytes.ContainsFunc(name, func(character rune) bool { return character < '!' || character > '~' }):
		c.replyError("ERR Client names cannot contain spaces, newlines or special characters.")
	case len(name) > maxClientNameSize:
		c.replyError(fmt.Sprintf("ERR the client name has %d bytes, the limit is %d", len(name), maxClientNameSize))
	default:
		c.name = string(name)
		return true
	}
	return false
}

var clientArities = map[string]int{"id": 2, "getname": 2, "setname": 3, "setinfo": 4, "info": 2, "list": 2}

func runClient(c *connection, arguments [][]byte) {
	switch name, output := getName(arguments[1]), c.reply(); {
	case clientArities[name] == 0:
		c.scope.replyUnknownSubcommand(arguments)
	case clientArities[name] != len(arguments):
		c.scope.replyArityError("client|" + name)
	case name == "id":
		output.WriteInteger(c.id)
	case name == "getname" && c.name == "":
		output.WriteNull()
	case name == "getname":
		output.WriteStrings(c.name)
	case name == "info" || name == "list":
		output.WriteText(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 user=%s resp=%d\n",
			c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.name, c.login.Name, c.getProtocol()))
	case name == "setinfo":
		setClientInfo(c, arguments[2], arguments[3])
	case setClientName(c, arguments[2]):
		output.WriteStatus("OK")
	}
}

func setClientInfo(c *connection, attribute, value []byte) {
	switch getName(attribute) {
	case "lib-name":
		c.library.setName(value)
	case "lib-ver":
		c.library.setVersion(value)
	default:
		c.replyError("ERR Unrecognized option '" + truncateArgument(attribute) + "'")
		return
	}
	c.reply().WriteStatus("OK")
}

func (c *scope) replyUnknownSubcommand(arguments [][]byte) {
	c.replyError(fmt.Sprintf("ERR unknown subcommand '%s'. Try %s HELP.", truncateArgument(arguments[1]),
		bytes.ToUpper(arguments[0])))
}

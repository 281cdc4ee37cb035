package gateway

import (
	"bytes"
	"maps"
	"slices"
	"strconv"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

func runConfig(c *scope, arguments [][]byte) {
	config := &c.server.config
	var selected []string
	for _, setting := range [][2]string{
		{"save", ""}, {"appendonly", "yes"}, {"appendfsync", "always"}, {"databases", "1"}, {"maxmemory", "0"},
		{"maxmemory-policy", "noeviction"},
		{"maxclients", strconv.Itoa(config.MaxConnections)}, {"timeout", strconv.Itoa(int(config.IdleTimeout.Seconds()))},
	} {
		if slices.ContainsFunc(arguments[2:], func(pattern []byte) bool {
			return matchGlob(bytes.ToLower(pattern), []byte(setting[0]))
		}) {
			selected = append(selected, setting[:]...)
		}
	}
	c.reply().WriteMapHeader(len(selected) / 2)
	c.reply().WriteStrings(selected...)
}

func runCommandInfo(c *scope, arguments [][]byte) {
	output := c.reply()
	names := slices.Sorted(maps.Keys(commands))
	subcommand := "info"
	if len(arguments) > 1 {
		subcommand = getName(arguments[1])
	}
	switch subcommand {
	case "count":
		output.WriteInteger(int64(len(names)))
	case "list":
		output.WriteArrayHeader(len(names))
		output.WriteStrings(names...)
	case "docs":
		output.WriteMapHeader(0)
	case "info":
		if len(arguments) > 2 {
			names = nil
			for _, word := range arguments[2:] {
				names = append(names, getName(word))
			}
		}
		replyStart := len(output.Buffer)
		output.WriteArrayHeader(len(names))
		for _, name := range names {
			describeCommand(output, name)
			if !c.reserveReply(replyStart) {
				return
			}
		}
	default:
		c.replyUnknownSubcommand(arguments)
	}
}

// describeCommand writes one element of the reply to COMMAND.
func describeCommand(output *resp.Writer, name string) {
	entry := commands[name]
	if entry == nil {
		output.WriteNull()
		return
	}
	output.WriteArrayHeader(10)
	output.WriteStrings(name)
	output.WriteInteger(int64(entry.arity))
	output.WriteArrayHeader(1)
	output.WriteStatus(map[transport.Role]string{
		0: "no_auth", transport.RoleRead: "readonly", transport.RoleWrite: "write",
	}[entry.role])
	firstKey := countIf(entry.lastKey != 0)
	output.WriteInteger(firstKey)
	output.WriteInteger(int64(entry.lastKey))
	keyStep := firstKey + countIf(entry.flags&hasPairs != 0)
	output.WriteInteger(keyStep)
	for range 4 { // Categories, tips, key specifications and subcommands.
		output.WriteArrayHeader(0)
	}
}

func runRole(c *scope, _ [][]byte) {
	output := c.reply()
	output.WriteArrayHeader(3)
	output.WriteStrings("master")
	output.WriteInteger(0) // The replication offset.
	output.WriteArrayHeader(0)
}

package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func newUserCommand() *cobra.Command {
	return newParentCommand("user", "Give each service its own password, keys and rate",
		newUserAddCommand(), newUserListCommand(), newUserUpdateCommand(), newUserPasswordCommand(), newUserRemoveCommand())
}

// grantFlags are what a user may do.
type grantFlags struct {
	role           string
	prefixes       []string
	hasAllKeys     bool
	rate           uint32
	maxConnections uint32
}

func addGrantFlags(command *cobra.Command) *grantFlags {
	grant := &grantFlags{}
	flags := command.Flags()
	flags.StringVar(&grant.role, "role", "", "read, backup, write or admin")
	flags.StringArrayVar(&grant.prefixes, "prefix", nil,
		"permit only the keys that begin with this `text`, in which \\xNN is a byte; may be repeated")
	flags.Uint32Var(&grant.rate, "rate", 0, "operations per second in the whole cluster; 0 is unlimited")
	flags.Uint32Var(&grant.maxConnections, "max-connections", 0, "connections to each gateway or node; 0 is unlimited")
	return grant
}

// newChange returns a change with the flags that command has received.
func (f *grantFlags) newChange(call adminCall, action pb.UserChange_Action) (*pb.UserChange, error) {
	flags := call.command.Flags()
	change := &pb.UserChange{Action: action, Name: call.arguments[0], SetsPrefixes: f.hasAllKeys || len(f.prefixes) > 0}
	if flags.Changed("rate") {
		change.Rate = &f.rate
	}
	if flags.Changed("max-connections") {
		change.MaxConnections = &f.maxConnections
	}
	for _, text := range f.prefixes {
		if strings.HasSuffix(text, "*") { // Redis ACLs and "user list" write a prefix so.
			return nil, fmt.Errorf("--prefix %q is no pattern: omit the final *, or write \\x2a for that byte", text)
		}
		prefix, err := keyspace.ParseKey(text)
		if err != nil {
			return nil, fmt.Errorf("--prefix: %w", err)
		}
		change.Prefixes = append(change.Prefixes, prefix)
	}
	var err error
	if flags.Changed("role") {
		change.Role, err = usertable.ParseRole(f.role)
	}
	return change, err
}

// passwordFlags say where a password comes from, and where the user's files go.
type passwordFlags struct {
	inputFile       string
	outputDirectory string
}

func addPasswordFlags(command *cobra.Command) *passwordFlags {
	flags := &passwordFlags{}
	command.Flags().StringVar(&flags.inputFile, "password-file", "",
		"`file` with a password of at least 16 bytes (default a random password)")
	command.Flags().StringVar(&flags.outputDirectory, "output-dir", ".", "`directory` for NAME.pem and NAME.password")
	return flags
}

// commitWithPassword commits change with a new password, and writes the user's files.
func (f *passwordFlags) commitWithPassword(ctx context.Context, call adminCall, change *pb.UserChange) error {
	credentials, err := security.Load(call.target.credentialsFile)
	if err != nil {
		return err
	}
	password, err := security.SelectPassword(f.inputFile)
	if err != nil {
		return err
	}
	if err := f.checkOutputDirectory(change.Name); err != nil {
		return err
	}
	change.Password = usertable.HashPassword([]byte(rand.Text()[:usertable.SaltSize]), []byte(password))
	if err := call.client.ChangeUser(ctx, change); err != nil {
		return err
	}
	if err := credentials.WriteUserFiles(f.outputDirectory, change.Name, password); err != nil {
		return fmt.Errorf("the password is set, but its files are incomplete; run \"hollowbrook user password %s\": %w",
			change.Name, err)
	}
	if err := waitForUsers(ctx, call); err != nil {
		return err
	}
	if !credentials.UsesTLS() {
		fmt.Fprintln(call.command.ErrOrStderr(),
			"warning: the cluster has no credentials, so a client that names no user can still do everything")
	}
	credentialsPath, passwordPath := security.GetUserFiles(f.outputDirectory, change.Name)
	document := map[string]string{"user": change.Name, "credentials_file": credentialsPath, "password_file": passwordPath}
	return printResult(call.command, document, func(output io.Writer) {
		fmt.Fprintf(output, "%s\t--credentials of commands, and CredentialsFile of the Go client\n", credentialsPath)
		fmt.Fprintf(output, "%s\tfor Redis: AUTH %s PASSWORD\n", passwordPath, change.Name)
	})
}

// checkOutputDirectory fails early if the files of the user with name could not be written, or would replace a key.
func (f *passwordFlags) checkOutputDirectory(name string) error {
	if err := os.MkdirAll(f.outputDirectory, 0o700); err != nil {
		return err
	}
	path, _ := security.GetUserFiles(f.outputDirectory, name)
	if _, err := os.Stat(path); err == nil && !usertable.IsBuiltIn(name) && !security.IsFileOfUser(path, name) {
		return fmt.Errorf("%s exists and is not the file of user %s; pass another --output-dir", path, name)
	}
	probe, err := os.CreateTemp(f.outputDirectory, ".hollowbrook-")
	if err != nil {
		return fmt.Errorf("--output-dir: %w", err)
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

func waitForUsers(ctx context.Context, call adminCall) error {
	silentServers, err := call.client.WaitForUsers(ctx)
	if err != nil {
		return fmt.Errorf("the change is stored, but is not confirmed on every server: %w", err)
	}
	if len(silentServers) > 0 {
		fmt.Fprintf(call.command.ErrOrStderr(),
			"warning: these servers apply the change only once they reach the catalog and run this release: %s\n",
			strings.Join(silentServers, ", "))
	}
	return nil
}

// commitUserChange commits change, waits until it is enforced, and prints verb and subject.
func commitUserChange(ctx context.Context, call adminCall, change *pb.UserChange, verb, subject string) error {
	if err := call.client.ChangeUser(ctx, change); err != nil {
		return err
	}
	if err := waitForUsers(ctx, call); err != nil {
		return err
	}
	return call.printLine(map[string]string{strings.ToLower(verb): subject}, "%s %s", verb, subject)
}

func newUserAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME", Short: "Add a user, and write its credentials to NAME.pem and NAME.password",
		Args:    cobra.ExactArgs(1),
		Example: "  hollowbrook user add checkout --role write --prefix seat: --prefix order: --rate 20000",
	}
	grant := addGrantFlags(command)
	password := addPasswordFlags(command)
	_ = command.MarkFlagRequired("role") // The flag exists.
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		change, err := grant.newChange(call, pb.UserChange_ADD)
		switch {
		case err != nil:
			return err
		case usertable.IsBuiltIn(change.Name) && password.inputFile == "":
			return commitUserChange(ctx, call, change, "Added", change.Name)
		}
		return password.commitWithPassword(ctx, call, change)
	})
}

func newUserUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "update NAME", Short: "Change a user's role, prefixes or limits", Args: cobra.ExactArgs(1),
		Long: "Change a user's role, prefixes or limits. --prefix replaces all earlier prefixes.\n" +
			"A new role or new prefixes close the user's connections.",
		Example: "  hollowbrook user update search --rate 500",
	}
	grant := addGrantFlags(command)
	command.Flags().BoolVar(&grant.hasAllKeys, "all-keys", false, "remove the prefixes")
	command.MarkFlagsMutuallyExclusive("prefix", "all-keys")
	command.MarkFlagsOneRequired("role", "prefix", "all-keys", "rate", "max-connections")
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		change, err := grant.newChange(call, pb.UserChange_UPDATE)
		if err != nil {
			return err
		}
		return commitUserChange(ctx, call, change, "Updated", change.Name)
	})
}

func newUserPasswordCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "password NAME", Short: "Give a user a new password, and close its connections", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook user password checkout --output-dir secrets",
	}
	password := addPasswordFlags(command)
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		return password.commitWithPassword(ctx, call, &pb.UserChange{Action: pb.UserChange_UPDATE, Name: call.arguments[0]})
	})
}

func newUserRemoveCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "remove NAME", Short: "Remove a user, and close its connections", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook user remove checkout",
	}, func(ctx context.Context, call adminCall) error {
		change := &pb.UserChange{Action: pb.UserChange_REMOVE, Name: call.arguments[0]}
		return commitUserChange(ctx, call, change, "Removed", change.Name)
	})
}

func newRevokeCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "revoke FILE|SERIAL", Short: "Refuse a certificate for good, and close its connections",
		Args:    cobra.ExactArgs(1),
		Example: "  hollowbrook cert revoke leaked/write.pem",
	}, func(ctx context.Context, call adminCall) error {
		serial, err := security.ResolveSerial(call.arguments[0])
		if err != nil {
			return err
		}
		credentials, err := security.Load(call.target.credentialsFile)
		if err != nil {
			return err
		}
		if usertable.MatchesSerial(serial, credentials.GetSerial()) {
			return fmt.Errorf("certificate %s is that of this command; renew it with \"hollowbrook cert\", and pass the "+
				"new file as --credentials", serial)
		}
		change := &pb.UserChange{Action: pb.UserChange_REVOKE_CERTIFICATE, Serial: serial}
		return commitUserChange(ctx, call, change, "Revoked", serial)
	})
}

func newUserListCommand() *cobra.Command {
	return setAdminAction(&cobra.Command{
		Use: "list", Short: "Show the users with their grants and load, and the revoked certificates", Args: cobra.NoArgs,
		Example: "  hollowbrook user list",
	}, func(ctx context.Context, call adminCall) error {
		status, err := call.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return printResult(call.command, status.UserList, func(output io.Writer) {
			printUsers(output, status.Users)
			for _, serial := range status.RevokedSerials {
				fmt.Fprintln(output, "revoked certificate", serial)
			}
		})
	})
}

// printActiveUsers prints nothing if no user is connected.
func printActiveUsers(output io.Writer, users []documents.UserStatus) {
	active := slices.DeleteFunc(slices.Clone(users), func(user documents.UserStatus) bool { return !user.IsActive() })
	if len(active) > 0 {
		printUsers(output, active)
		fmt.Fprintln(output)
	}
}

func printUsers(output io.Writer, users []documents.UserStatus) {
	printRow(output, "USER", "ROLE", "KEYS", "RATE", "LOAD", "THROTTLED", "DENIED", "CONNECTIONS")
	for _, user := range users {
		keys := "all"
		if len(user.Prefixes) > 0 {
			keys = strings.Join(user.Prefixes, "* ") + "*"
		}
		rate := ""
		if user.Rate != 0 {
			rate = formatLoad(float64(user.Rate))
		}
		connections := fmt.Sprint(user.ConnectionCount)
		if user.MaxConnections != 0 {
			connections += fmt.Sprintf(" (at most %d a server)", user.MaxConnections)
		}
		printRow(output, user.Name, user.Role, keys, rate, formatLoad(user.Load), formatLoad(user.ThrottledLoad),
			formatLoad(user.DeniedLoad), connections)
	}
}

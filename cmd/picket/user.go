package main

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/server/auth"
	"github.com/tallow-arcade/picket/internal/sys/textfile"
)

// There is no --password: other users of a machine can read its command lines.
type userCommand struct {
	Name          string      `arg:"" help:"The user's name. A client that sends only a password is 'default'."`
	Access        auth.Access `arg:"" optional:"" help:"txn-only (reads, and writes only by TXN and TRANSFER), read-only or read-write."`
	Rules         *rules      `placeholder:"RULES" help:"Allow only what these ACL rules of Redis do, such as '~{t2:* +@all -tagerase'."`
	PasswordStdin bool        `help:"Read the password from standard input, rather than make one up."`
}

// txnOnly goes into the file as its rules, which every release can read.
const txnOnly auth.Access = "txn-only"

// rules often start with -@all, which the parser of an ordinary string would take for a flag.
type rules string

func (r *rules) Decode(ctx *kong.DecodeContext) error {
	if word := ctx.Scan.Pop(); !word.IsEOL() {
		*r = rules(fmt.Sprint(word.Value))
	}
	return nil
}

func (c *userCommand) Help() string {
	return "Append the line to the file that each node's --users names:\n\n    picket user shop txn-only >> users\n" +
		"    picket user title1 txn-only --rules '~{t1:*' >> users\n" +
		"    picket user title2 --rules '~{t2:* +@all -tagerase' >> users"
}

func (c *userCommand) line(password string) (string, error) {
	switch known := c.Access == auth.ReadOnly || c.Access == auth.ReadWrite; {
	case c.Access == txnOnly:
		rules, err := acl.TxnOnly(string(*cmp.Or(c.Rules, new(rules))))
		if err != nil {
			return "", err
		}
		return auth.RulesLine(c.Name, rules, password)
	case !known && (c.Access != "" || c.Rules == nil):
		return "", errors.New("say what the user may do: txn-only, read-only, read-write, or --rules")
	case c.Rules == nil:
		return auth.UserLine(c.Name, c.Access, password)
	case c.Access == auth.ReadOnly:
		return auth.RulesLine(c.Name, string(*c.Rules)+" -@write -@admin -script|flush", password)
	}
	return auth.RulesLine(c.Name, string(*c.Rules), password)
}

func (c *userCommand) Run() error {
	password := rand.Text()
	if c.PasswordStdin {
		lines := bufio.NewScanner(textfile.Decoded(os.Stdin))
		lines.Scan() // With no line the password is empty, and refused below.
		if password = lines.Text(); password != strings.TrimSpace(password) {
			return errors.New("the password begins or ends with a space, which is seldom meant")
		}
	}
	line, err := c.line(password)
	if err != nil {
		return err
	}
	fmt.Println(line)
	if !c.PasswordStdin {
		fmt.Fprintf(os.Stderr, "the password of %s, which is stored nowhere: %s\n", c.Name, password)
	}
	return nil
}

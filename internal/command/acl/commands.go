package acl

import (
	"errors"
	"maps"
	"slices"
	"strings"
)

// carriers are the commands that have steps. A step needs its command's permission, or one such as +txn|incrby.
var carriers = []string{"txn", "transfer"}

// gives exist only as steps, so they come with TRANSFER.
var gives = []string{"give", "hgive", "sgive", "hmove"}

// scans pass over the keys that their user may not read, and so tell how many those are.
var scans = []string{"scan", "keys", "randomkey", "picket|scan"}

type step struct{ carrier, command string }

// commands are those that a user may run.
type commands struct {
	allowed map[string]bool
	// barred have been taken away by a rule that left the carriers alone, such as -del. So they are no steps either.
	barred map[string]bool
	named  map[step]bool // by rules such as +txn|incrby
	// byName have been granted by their own names, and not only with a category.
	byName map[string]bool
	// onlyCarriers says that no other write is granted, even as a step. The carriers would be of no use then, so they bring
	// REQUIRE and the ordinary writes with them. That is how a shop makes every write under a request ID, and none without one.
	onlyCarriers bool
}

func newCommands() *commands {
	return &commands{allowed: map[string]bool{}, barred: map[string]bool{}, named: map[step]bool{}, byName: map[string]bool{}}
}

// finish follows the last rule.
func (c *commands) finish() {
	c.onlyCarriers = len(commandsThat(func(name string) bool {
		granted := c.allowed[name] || slices.ContainsFunc(carriers, func(carrier string) bool { return c.named[step{carrier, name}] })
		return granted && writesKeys(name) && !slices.Contains(carriers, name)
	})) == 0
}

// writesKeys is false of the commands that change the libraries of functions.
func writesKeys(command string) bool {
	return slices.Contains(catalog[command], "write") && !slices.Contains(catalog[command], "scripting")
}

func isOrdinaryWrite(command string) bool {
	return writesKeys(command) && !slices.Contains(catalog[command], "dangerous")
}

func (c *commands) allow(carrier, command string, required bool) bool {
	if carrier == "" {
		return c.allowed[command] || c.named[step{carrier: command}]
	} else if allowed, named := c.named[step{carrier, command}]; named {
		return allowed
	}
	if !c.allowed[carrier] || c.barred[command] || catalog[command] == nil {
		return false
	}
	return c.allowed[command] || slices.Contains(gives, command) || c.onlyCarriers && (required || isOrdinaryWrite(command))
}

// change takes a rule without its + or -.
func (c *commands) change(name string, allow bool) error {
	if carrier, command, found := strings.Cut(name, "|"); found && slices.Contains(carriers, carrier) {
		names, err := named(command)
		for _, name := range names {
			c.named[step{carrier, name}] = allow
		}
		if allow {
			c.named[step{carrier: carrier}] = true
		}
		return err
	}
	names, err := named(name)
	takesCarrier := slices.ContainsFunc(carriers, func(carrier string) bool { return slices.Contains(names, carrier) })
	c.byName[name] = allow
	for _, name := range names {
		c.allowed[name], c.byName[name] = allow, allow && c.byName[name]
		if allow || !takesCarrier {
			c.barred[name] = !allow
		}
	}
	maps.DeleteFunc(c.named, func(s step, allowed bool) bool {
		return slices.Contains(names, s.carrier) || allowed && !allow && slices.Contains(names, s.command)
	})
	return err
}

// named returns the commands of a category, or a command with its subcommands.
func named(name string) ([]string, error) {
	if category, is := strings.CutPrefix(name, "@"); is {
		if names, exists := InCategory(category); exists {
			return names, nil
		}
		return nil, errors.New("there is no such category; ACL CAT lists them")
	}
	names := commandsThat(func(command string) bool { return command == name || strings.HasPrefix(command, name+"|") })
	if len(names) == 0 {
		return nil, errors.New("there is no such command or subcommand in Picket")
	}
	return names, nil
}

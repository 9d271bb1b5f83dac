package acl

import (
	"fmt"
	"slices"
	"strings"
)

// txnOnlyCommands leave INFO, which cluster clients ask for as they connect. A script that is no step can only read.
const txnOnlyCommands = "+@all -@write -@dangerous -script|flush +info +txn +transfer"

// TxnOnly returns the rules of a user whose every write has a request ID. The further rules may keep it to some keys, and to fewer commands.
func TxnOnly(further string) (rules string, err error) {
	words := strings.Fields(further)
	namesKeys := func(word string) bool { return word[0] == '~' || word[0] == '%' || strings.EqualFold(word, "allkeys") }
	if !slices.ContainsFunc(words, namesKeys) {
		words = append(words, "~*")
	}
	rules = txnOnlyCommands + " " + strings.Join(words, " ")
	user, err := Limited("", rules)
	if err != nil {
		return "", err
	}
	writes := commandsThat(func(name string) bool {
		return writesKeys(name) && !slices.Contains(carriers, name) && user.commands.allow("", name, false)
	})
	if len(writes) > 0 {
		return "", fmt.Errorf("these rules would let a txn-only user send %s with no request ID; leave out txn-only, or the rule", strings.ToUpper(writes[0]))
	}
	return rules, nil
}

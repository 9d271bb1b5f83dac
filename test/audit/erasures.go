package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// A secret is random, so that no compression hides it.
var secretPattern = regexp.MustCompile(`~[0-9a-f]{16}~`)

// comeAndGo stores a new player's secret, in a key and in a TXN's reply, and erases an earlier player.
// Then it sends some player's TXN again, and exports them. Players whose names end in 0 are never erased.
func (c *customer) comeAndGo() {
	account := "guest" + newToken()
	key := keysOf(account)("secret")
	secret := fmt.Sprintf("~%016x~", c.Uint64()) + padding[:c.IntN(2)*c.IntN(3000)]
	join := request("TXN", account, c.id(), "SET "+key+" "+secret, "SET "+key+" "+secret+" GET")
	c.tell(join)
	ops, earlier := []op{join}, c.recall(64)
	if !strings.HasSuffix(earlier.account, "0") {
		ops = append(ops, command(earlier.account, "TAGERASE", earlier.args[1]))
	}
	earlier = c.recall(1 << (4 + c.IntN(8)))
	c.do(append(ops, earlier, command(earlier.account, "TAGEXPORT", earlier.args[1]))...)
}

// secretsOnDisk passes over the feed's files, which keep what was written for --feed-retention.
func (a *audit) secretsOnDisk() map[string]bool {
	found := map[string]bool{}
	for _, p := range a.Nodes() {
		must(filepath.WalkDir(p.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || strings.HasPrefix(path, filepath.Join(p.Dir, "data", "feed")) {
				return err
			}
			data, err := os.ReadFile(path)
			for _, secret := range secretPattern.FindAll(data, -1) {
				found[string(secret)] = true
			}
			return err
		}))
	}
	return found
}

func checkErasures(e *evidence, ops []op) error {
	var f findings
	erasedPlayers, keptOnDisk := 0, 0
	for account, ops := range byAccount(ops) {
		// An erasure is certain to have found the secret only if it says so, or began after the TXN was acknowledged.
		joined, erased, firstErasure, secret := never, never, never, ""
		for _, o := range ops {
			if o.args[0] == "TXN" {
				if secret = secretPattern.FindString(o.args[6]); o.reply[0] == '[' {
					joined = min(joined, o.done)
				}
			}
		}
		for _, o := range ops {
			if o.args[0] == "TAGERASE" && !o.turnedAway() {
				if firstErasure = min(firstErasure, o.call); o.reply == "[:1 :0]" || o.reply[0] == '[' && o.call > joined {
					erased = min(erased, o.done)
				}
			}
		}
		for _, o := range ops {
			shows := strings.Contains(o.reply, "~")
			f.unless(o.call < erased || !shows, "shown after its erasure at %v: %v", erased, &o)
			f.unless(o.call < erased || o.args[0] != "TXN" || !o.final() || o.is("IDERASED applied") || o.is("IDEXPIRED"), "an erased ID is not spent: %v", &o)
			intact := joined < o.call && o.done < firstErasure
			f.unless(!intact || shows || !o.final() || o.is("IDEXPIRED"), "erased unasked: %v", &o)
		}
		_, stored := e.data[keysOf(account)("secret")]
		if erased < never {
			erasedPlayers++
			f.unless(!stored, "%s came back", account)
			f.unless(!e.onDisk[secret], "still on a disk after a purge: %s of %s", secret, account)
		} else if joined < never && firstErasure == never {
			keptOnDisk += count(e.onDisk[secret])
			f.unless(stored, "erased unasked: %s", account)
		}
	}
	f.unless(erasedPlayers > 100 && keptOnDisk > 0, "only %d players were erased, and %d others' secrets found on a disk", erasedPlayers, keptOnDisk)
	return f.err()
}

package main

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/cli"
)

func typed(t *testing.T, args ...string) *commands {
	t.Helper()
	t.Setenv("PICKET_MANAGERS", "m1:6900")
	c := new(commands)
	if _, err := kong.Must(c, append(cli.Types(), kong.DefaultEnvars("PICKET"))...).Parse(args); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestNamesAndPasswordsArriveByteForByte(t *testing.T) {
	const word = "{Jos\xe9,\\ \xff%41}"
	t.Setenv("PICKET_PASSWORD", word)
	for what, got := range map[string]string{
		"tag erase":       typed(t, "tag", "erase", word).Tag.Erase.Tag,
		"a password":      typed(t, "tag", "list", "{a}").Tag.List.Password,
		"restore --tag":   typed(t, "restore", "b", "--tag", word).Restore.Tag,
		"restore --erase": typed(t, "restore", "b", "--erase="+word).Restore.Erase[0],
		"export --match":  typed(t, "export", "b", "--match="+word).Export.Match,
		"--from-password": typed(t, "import", "--from=h:1", "--from-password", word).Import.FromPassword,
	} {
		if got != word {
			t.Errorf("%s gets %q", what, got)
		}
	}
}

func TestEveryWholeNumberIsDecimal(t *testing.T) {
	for what, got := range map[string]any{
		"--chain":    typed(t, "restore", "b", "--chain=010").Restore.Chain[0],
		"--empty":    typed(t, "restore", "b", "--empty=1,010").Restore.Empty[1],
		"--days":     typed(t, "certs", "admin", "a", "--ca=c", "--out=o", "--days=010").Certs.Admin.Days,
		"--seed":     typed(t, "bench", "--seed=010").Bench.Store.Seed,
		"--start-at": typed(t, "bench", "--start-at=010").Bench.Store.StartAt,
	} {
		if fmt.Sprint(got) != "10" {
			t.Errorf("%s 010 is %v", what, got)
		}
	}
}

func TestInitsVariablesChangeNoSetting(t *testing.T) {
	for name, value := range map[string]string{
		"CHAINS": "8", "REPLICAS": "3", "MIN_REPLICAS": "2", "LEASE": "2s", "REQUEST_RETENTION": "1h", "NODE_WAIT": "1m",
		"SHORT_CHAIN_WRITES": "always", "RESTART_FROM": "most", "HOME_REGION": "eu",
	} {
		t.Setenv("PICKET_"+name, value)
	}
	if got := typed(t, "settings").Settings; !reflect.DeepEqual(got, settingsCommand{adminFlags: got.adminFlags}) {
		t.Errorf("a bare command asks for %+v", got)
	}
}

func TestACertificateMayCoverAWildcard(t *testing.T) {
	const pods = "*.picket-node.picket.svc"
	if hosts := typed(t, "certs", "server", "--ca=c", "--out=o", pods).Certs.Server.Hosts; len(hosts) != 1 || hosts[0] != pods {
		t.Errorf("its hosts are %q", hosts)
	}
}

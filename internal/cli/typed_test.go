package cli

import (
	"log/slog"
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

type servers struct {
	Node    NodeCommand    `cmd:""`
	Manager ManagerCommand `cmd:""`
	Count   int
}

func parse(args ...string) (servers, *kong.Context, error) {
	var s servers
	args = append(args, "--name=a")
	for _, flag := range []string{"--dir=/d", "--listen=h:1", "--managers=m:1"} {
		if name, _, _ := strings.Cut(flag, "="); !strings.HasPrefix(args[1], name) && (args[0] == "node" || name != "--managers") {
			args = append(args, flag)
		}
	}
	parsed, err := kong.Must(&s, append(Types(), kong.DefaultEnvars("PICKET"))...).Parse(args)
	if err == nil {
		err = refuseStrayCharacters(parsed)
	}
	return s, parsed, err
}

func TestWhatIsTypedIsReadAsMeant(t *testing.T) {
	for _, c := range [][3]string{
		{"node", "--managers= a:1 , [::1]:2,\r", "--managers=a:1,[::1]:2"},
		{"node", "--zone=east\r", "--zone=east"},
		{"node", "--advertise=db-1 ", "--advertise=db-1"},
		{"node", "--listen= :7000", "--listen=:7000"},
		{"node", "--cache= 2 gib\r", "--cache=2147483648"},
		{"node", "--count=0400 ", "--count=400"},
		{"manager", "--peers=a = h:1, b=h:5", "--peers=a=h:1,b=h:5"},
	} {
		got, _, err := parse(c[0], c[1])
		if want, _, cleanErr := parse(c[0], c[2]); err != nil || cleanErr != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %+v: %v, %v", c[1], got, err, cleanErr)
		}
	}
}

func TestWhatCouldBeMisreadIsRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"node", "--advertise=h:7000", "no port"},
		{"node", "--managers= , ", "--managers is empty"},
		{"node", "--managers=a", "HOST:PORT"},
		{"node", "--managers=a:1 b:2", "HOST:PORT"},
		{"node", "--managers=http://a:1", "HOST:PORT"},
		{"node", `--zone="east"`, "quotation mark"},
		{"node", "--region=\ufeffeu", "cannot be seen"},
		{"node", "--dir=/data\r", "carriage return"},
		{"node", "--dir=/donn\xe9es", "not UTF-8"},
		{"node", "--zone=\xe9", "not UTF-8"},
		{"node", "--dir= /data", "space"},
		{"node", "--dir=", "--dir is empty"},
		{"node", "--users=users ", "space"},
		{"node", "--copy-rate=200", "unit"},
		{"manager", "--peers=a=h:1,A=h:5,b=h:9", "twice"},
	} {
		if _, _, err := parse(c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gives %v", c[1], err)
		}
	}
}

func TestNoVariableIsPassedOverInSilence(t *testing.T) {
	_, parsed, _ := parse("node", "--zone=a")
	for name, want := range map[string]string{
		"PICKET_ZONE": "", "PICKET_PEERS": "", "PATH": "",
		"PICKET_ZONES": "mean PICKET_ZONE", "picket_users": "mean PICKET_USERS", "\ufeffPICKET_CERTS": "mean PICKET_CERTS", "PICKET_MACHNIE": "mean PICKET_MACHINE",
		"PICKET_SERVICE_HOST": "WARN",
	} {
		var said strings.Builder
		if err := checkVariables(parsed.Model, []string{name + "=x"}, slog.New(slog.NewTextHandler(&said, nil))); err != nil {
			said.WriteString(err.Error())
		}
		if !strings.Contains(said.String(), want) || want == "" && said.Len() > 0 {
			t.Errorf("%q gives %q", name, said.String())
		}
	}
}

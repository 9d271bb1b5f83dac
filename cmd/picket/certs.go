package main

import (
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/net/certs"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

type certsCommand struct {
	CA      certsCACommand      `cmd:"" name:"ca" help:"Make a cluster's certificate authority. Keep its folder off the servers."`
	Server  certsServerCommand  `cmd:"" help:"Issue credentials for the nodes and managers of one machine."`
	Admin   certsAdminCommand   `cmd:"" help:"Issue credentials for an operator."`
	Monitor certsMonitorCommand `cmd:"" help:"Issue credentials for Prometheus, which can only read metrics."`
	Retire  certsRetireCommand  `cmd:"" help:"End the replacement of a CA, by taking the old one out of the new one's ca.crt."`
}

type certsCACommand struct {
	Dir      string `arg:"" help:"The folder to make."`
	Replaces string `placeholder:"DIR" help:"The CA that this one is to replace. The new ca.crt trusts both, until 'picket certs retire'."`
}

func (c *certsCACommand) Run() (err error) {
	var older *certs.Authority
	if c.Replaces != "" {
		if older, err = certs.OpenAuthority(c.Replaces); err != nil {
			return err
		}
	}
	authority, err := certs.NewAuthority(c.Dir)
	if err == nil && older != nil {
		err = authority.Trust(older)
	}
	if err != nil {
		return err
	}
	fmt.Printf("made a CA in %s; give clients its %s, and keep its key secret\n", c.Dir, transport.AuthorityFile)
	return nil
}

type certsRetireCommand struct {
	Dir string `arg:"" help:"The new CA's folder."`
}

func (c *certsRetireCommand) Run() error {
	authority, err := certs.OpenAuthority(c.Dir)
	if err != nil {
		return err
	}
	if err := authority.RetireOthers(); err != nil {
		return err
	}
	fmt.Printf("%s in %s now trusts this CA alone; copy it to every process, and send each SIGHUP\n", transport.AuthorityFile, c.Dir)
	return nil
}

type certsServerCommand struct {
	issueFlags
	Hosts []string `type:"hostpattern" arg:"" name:"host" help:"Every name and IP address at which others reach the machine."`
}

func (c *certsServerCommand) Run() error { return c.issue(transport.Server, c.Hosts[0], c.Hosts) }

type certsAdminCommand struct {
	issueFlags
	Name string `type:"name" arg:"" help:"The operator's name."`
}

func (c *certsAdminCommand) Run() error { return c.issue(transport.Admin, c.Name, nil) }

type certsMonitorCommand struct {
	issueFlags
	Name string `type:"name" arg:"" help:"The monitor's name."`
}

func (c *certsMonitorCommand) Run() error { return c.issue(transport.Monitor, c.Name, nil) }

type issueFlags struct {
	CA   string `name:"ca" required:"" placeholder:"DIR" help:"The folder that 'picket certs ca' made."`
	Out  string `required:"" placeholder:"DIR" help:"The folder to make, which --certs then names."`
	Days uint16 `default:"365" help:"How long the certificate is valid."`
}

func (f issueFlags) issue(role transport.Role, name string, hosts []string) error {
	authority, err := certs.OpenAuthority(f.CA)
	if err != nil {
		return err
	}
	life := time.Duration(f.Days) * 24 * time.Hour
	if err := authority.Issue(f.Out, certs.Request{Role: role, Name: name, Hosts: hosts, Life: life}); err != nil {
		return err
	}
	fmt.Printf("issued %s credentials for %s in %s, valid until %s\n", role, name, f.Out, time.Now().Add(life).Format(time.DateOnly))
	return nil
}

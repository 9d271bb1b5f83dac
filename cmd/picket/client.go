package main

import (
	"context"
	"crypto/tls"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// clientFlags are shared by the commands that are ordinary clients of the nodes.
type clientFlags struct {
	Addr     []string `type:"addr" dev:"addr" default:"127.0.0.1:7000" placeholder:"HOST:PORT" help:"Any of the nodes (default: those of a running 'picket dev', or else ${default})."`
	User     string   `help:"The user for AUTH."`
	Password string   `verbatim:"" dev:"password" help:"The password for AUTH."`
	TLSCA    string   `dev:"tls-ca" name:"tls-ca" env:"PICKET_TLS_CA" type:"existingfile" placeholder:"FILE" help:"Use TLS, and trust this certificate authority."`
}

func (f clientFlags) options() (client.Options, error) {
	options := client.Options{Username: f.User, Password: f.Password}
	if f.TLSCA == "" {
		return options, nil
	}
	authorities, err := transport.LoadAuthorities(f.TLSCA)
	options.TLS = &tls.Config{RootCAs: authorities}
	return options, err
}

func (f clientFlags) dial(ctx context.Context) (*client.Client, error) {
	options, err := f.options()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, f.Addr, options)
}

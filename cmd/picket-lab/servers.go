package main

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/cli"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

type faultFlags struct {
	Faults    string   `required:"" env:"-" placeholder:"HOST:PORT" help:"Take faults from the drill that listens here."`
	Breakable []string `env:"-" placeholder:"HOST:PORT" help:"Let only the links to these addresses be broken, so that the others cost what they do in production."`
}

// nodeCommand is `picket node`, on a network and a disk that a drill can break.
type nodeCommand struct {
	cli.NodeCommand
	faultFlags
}

func (c *nodeCommand) Run(ctx context.Context) error {
	injector, err := fault.Attach(c.Faults, c.Name)
	if err != nil {
		return err
	}
	return c.RunIn(ctx, cli.Environment{Network: injector.Network(transport.TCP{Prompt: true}, c.Breakable...), FS: injector.FS(vfs.Default), Deaf: injector.Deaf, ClockSkew: injector.ClockSkew})
}

// managerCommand is `picket manager`, on a network that a drill can break.
type managerCommand struct {
	cli.ManagerCommand
	faultFlags
}

func (c *managerCommand) Run(ctx context.Context) error {
	injector, err := fault.Attach(c.Faults, c.Name)
	if err != nil {
		return err
	}
	return c.RunOn(ctx, injector.Network(transport.TCP{Prompt: true}, c.Breakable...))
}

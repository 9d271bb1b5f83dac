package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/transport"
)

// faultFlags let a drill break a process's links and disk.
type faultFlags struct {
	Faults string `hidden:"" env:"-" placeholder:"HOST:PORT" help:"Take faults from the drill that listens here."`
}

// surroundings returns the network and the file system that the named process is to use.
func (f faultFlags) surroundings(name string) (transport.Network, vfs.FS, error) {
	if f.Faults == "" {
		return transport.TCP{}, vfs.Default, nil
	}
	injector, err := fault.Attach(f.Faults, name)
	if err != nil {
		return nil, nil, err
	}
	return injector.Network(transport.TCP{}), injector.FS(vfs.Default), nil
}

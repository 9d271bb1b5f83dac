package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

// faultFlags let a drill break a process's links and disk.
type faultFlags struct {
	Faults string `hidden:"" env:"-" placeholder:"HOST:PORT" help:"Take faults from the drill that listens here."`
}

// surroundings are the parts of a process that a drill can break.
type surroundings struct {
	network transport.Network
	disk    vfs.FS
	deaf    func(from string, chain view.ChainID) bool
}

func (f faultFlags) surroundings(name string) (surroundings, error) {
	if f.Faults == "" {
		return surroundings{network: transport.TCP{}, disk: vfs.Default}, nil
	}
	injector, err := fault.Attach(f.Faults, name)
	if err != nil {
		return surroundings{}, err
	}
	return surroundings{injector.Network(transport.TCP{}), injector.FS(vfs.Default), injector.Deaf}, nil
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// announcement is a file in the user's cache folder, by which other commands find a `picket dev`.
// It counts only while it is locked, so one that a killed process left misleads nobody.
type announcement struct {
	Dir string `json:"dir"`
	// Flags has a value for each flag with a `dev` tag, by that tag.
	Flags map[string]string `json:"flags"`
}

func announcementsDir() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "picket", "dev"), err
}

func announce(local *cluster.Cluster) (withdraw func(), err error) {
	dir, err := announcementsDir()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "") // Only this user can read it, or the password in it.
	if err != nil {
		return nil, err
	}
	access, path := local.Access(), file.Name()+".json"
	if err := errors.Join(
		syscall.Flock(int(file.Fd()), syscall.LOCK_EX),
		json.NewEncoder(file).Encode(announcement{Dir: local.Config().Dir, Flags: map[string]string{
			"managers": strings.Join(local.ManagerAddrs(), ","), "certs": access.AdminCerts,
			"addr": strings.Join(local.NodeAddrs(), ","), "tls-ca": access.CAFile, "password": access.Password,
		}}),
		os.Rename(file.Name(), path),
	); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		os.Remove(path)
		file.Close()
	}, nil
}

// devResolver fills in the flags of a command that names no cluster. If it names one, it gets nothing,
// so a dev cluster's password goes nowhere else.
func devResolver() kong.Resolver {
	find := sync.OnceValue(findDev)
	return kong.ResolverFunc(func(parsed *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if !flag.Tag.Has("dev") || isGiven(parsed, flag) || namesACluster(parsed) || needsNoCluster(parsed) {
			return nil, nil
		}
		if value := find().Flags[flag.Tag.Get("dev")]; value != "" {
			return value, nil
		}
		return nil, nil
	})
}

func namesACluster(parsed *kong.Context) bool {
	return slices.ContainsFunc(parsed.Flags(), func(flag *kong.Flag) bool {
		tag := flag.Tag.Get("dev")
		return (tag == "managers" || tag == "addr") && isGiven(parsed, flag)
	})
}

func needsNoCluster(parsed *kong.Context) bool {
	return slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Positional != nil && p.Positional.Tag.Has("offline") })
}

func isGiven(parsed *kong.Context, flag *kong.Flag) bool {
	return slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag == flag && !p.Resolved }) ||
		slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
}

// findDev returns this user's one `picket dev`, and says so, in case a real cluster was meant. It never guesses among several.
func findDev() (found announcement) {
	switch running := runningDevs(); {
	case len(running) == 1:
		found = running[0]
		fmt.Fprintln(os.Stderr, "using the `picket dev` of", found.Dir)
	case len(running) > 1:
		for _, dev := range running {
			fmt.Fprintf(os.Stderr, "one of several `picket dev` is in %s, with --managers %s\n", dev.Dir, dev.Flags["managers"])
		}
	}
	return found
}

func runningDevs() (running []announcement) {
	dir, err := announcementsDir()
	if err != nil {
		return nil
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.json"))
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			continue
		}
		var dev announcement
		if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
			os.Remove(path)
		} else if json.NewDecoder(file).Decode(&dev) == nil {
			running = append(running, dev)
		}
		file.Close()
	}
	return running
}

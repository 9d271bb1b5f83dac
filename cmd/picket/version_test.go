package main

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestTheChangelogAndThePackagesNameTheRelease(t *testing.T) {
	for file, pattern := range map[string]string{
		"CHANGELOG.md":                   `(?m)^## (\d+\.\d+\.\d+)`, // "Unreleased" may come before it.
		"client/python/pyproject.toml":   `(?m)^version = "(.+)"`,
		"client/typescript/package.json": `"version": "(.+)"`,
	} {
		text, err := os.ReadFile("../../" + file)
		if err != nil {
			t.Fatal(err)
		}
		if found := regexp.MustCompile(pattern).FindSubmatch(text); found == nil || string(found[1]) != release {
			t.Errorf("%s has %q, want the version %s", file, found, release)
		}
	}
}

func TestDescribeCommit(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef0123456789abcdef01234567"}
	for want, stamps := range map[string][]debug.BuildSetting{
		"commit unknown":            nil,
		"commit 01234567":           {revision, {Key: "vcs.modified", Value: "false"}},
		"commit 01234567, modified": {revision, {Key: "vcs.modified", Value: "true"}},
	} {
		if got := describeCommit(stamps); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

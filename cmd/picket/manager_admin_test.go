package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestReplaceTakesNoOtherManagerForTheNewOne(t *testing.T) {
	for want, answersAtFirst := range map[string]bool{"nothing was changed": true, "leads to manager m3": false} {
		var replaced atomic.Bool
		serve := func(name string, answersAtFirst bool) string {
			mux := http.NewServeMux()
			mux.Handle(control.ReplacePath, control.Handle(func(context.Context, control.ReplaceRequest) (struct{}, error) {
				replaced.Store(true)
				return struct{}{}, nil
			}))
			mux.Handle(control.StatusPath, control.Handle(func(context.Context, control.StatusRequest) (control.Status, error) {
				if !answersAtFirst && !replaced.Load() {
					return control.Status{}, control.Errorf(control.Unavailable, "starting")
				}
				return control.Status{Leader: "m1", From: name}, nil
			}))
			manager := httptest.NewServer(mux)
			t.Cleanup(manager.Close)
			return manager.Listener.Addr().String()
		}
		command := managerReplaceCommand{Manager: "m2", Addr: serve("m3", answersAtFirst)}
		command.Managers = []string{serve("m1", true)}
		if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), want) || replaced.Load() == answersAtFirst {
			t.Errorf("got %v, want %q; replaced: %t", err, want, replaced.Load())
		}
	}
}

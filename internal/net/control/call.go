package control

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// Handle serves one call of the admin API. monitor.Serve limits the size of its request.
func Handle[Request, Reply any](call func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return handle(func(r *http.Request, request Request) (Reply, error) { return call(r.Context(), request) })
}

// HandleAction is Handle for a call that changes something, and logs who made it.
// A caller asks again many times a second while it has to wait, so the same refusal is logged only once in a row.
func HandleAction[Request, Reply any](logger *slog.Logger, call func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	var last atomic.Value
	return handle(func(r *http.Request, request Request) (Reply, error) {
		reply, err := call(r.Context(), request)
		arguments, _ := json.Marshal(request)
		outcome := "done"
		if err != nil {
			outcome = err.Error()
		}
		line := [...]string{transport.Caller(r.TLS, r.RemoteAddr), string(arguments), outcome}
		if repeated := last.Swap(line) == line; err == nil || !repeated {
			logger.Info("admin action", "action", path.Base(r.URL.Path), "by", line[0], "request", line[1], "outcome", outcome)
		}
		return reply, err
	})
}

func handle[Request, Reply any](call func(*http.Request, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !checkVersion(w, r) {
			return
		}
		var request Request
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			writeError(w, Errorf(Invalid, "malformed request: %v", err))
			return
		}
		reply, err := call(r, request)
		if err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(reply)
	}
}

func checkVersion(w http.ResponseWriter, r *http.Request) bool {
	var theirs format.Range
	if _, err := fmt.Sscanf(r.Header.Get(formatsHeader), formatsLayout, &theirs.Oldest, &theirs.Newest); err != nil {
		theirs.Newest = theirs.Oldest // A release without levels sends one number.
	}
	err := format.Known.Meet(theirs)
	if err != nil {
		writeError(w, Errorf(WrongVersion, "%v", err))
	}
	return err == nil
}

// CheckFormat refuses a process whose release does not know the format that the cluster requires (U3).
func CheckFormat(process string, knows format.Range, required format.Level) error {
	if err := knows.Reaches("the cluster", required); err != nil {
		return Errorf(WrongVersion, "%s cannot run: %v", process, err)
	}
	return nil
}

func writeError(w http.ResponseWriter, err error) {
	status := http.StatusBadRequest
	if passes(err) {
		status = http.StatusServiceUnavailable
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(Error{Code: CodeOf(err), Message: err.Error(), Process: ProcessOf(err)})
}

func newRequest(ctx context.Context, addr, path string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, body)
	if err != nil {
		return nil, Errorf(Invalid, "%q is not a manager's HOST:PORT", addr)
	}
	request.Header.Set(formatsHeader, fmt.Sprintf(formatsLayout, format.Known.Oldest, format.Known.Newest))
	return request, nil
}

func readError(response *http.Response) error {
	refusal := new(Error)
	if json.NewDecoder(io.LimitReader(response.Body, maxMessage)).Decode(refusal) != nil || refusal.Code == "" {
		return fmt.Errorf("it answered %q, so it is not a manager's first port, or it uses TLS and needs other --certs", response.Status)
	}
	return refusal
}

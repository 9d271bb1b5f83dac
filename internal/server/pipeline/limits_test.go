package pipeline

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/eventloop"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// Blank lines, empty arrays and the rest of an oversized request are all input that never reaches Parse.
func TestInputWithNoRequestsUsesUpTheSlice(t *testing.T) {
	loop := eventloop.New()
	defer loop.Close()
	task, used := loop.NewTask(), make(chan bool, 1)
	p := &Pipeline{node: &backend.Node{Started: time.Now()}, conn: Conn{Task: task}}
	task.Start(func() {
		p.BeginBatch(resp.Small)
		time.Sleep(time.Millisecond)
		used <- p.SliceUsed()
		task.End()
	})
	if !<-used {
		t.Error("the task may go on")
	}
}

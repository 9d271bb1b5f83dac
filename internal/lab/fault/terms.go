package fault

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"
)

// streamAccepted begins a manager's side of a node's session (package control).
const streamAccepted = "HTTP/1.1 101 "

// readAnswers is readChunks for what a dialler is sent. It cuts a manager's stream into whole messages, so that news of
// an election can pass those that an Unnoticed cut holds. Otherwise no node would report to a leader that is elected meanwhile.
func (i *Injector) readAnswers(from io.Reader, dialler io.Writer, addr string) <-chan chunk {
	chunks := make(chan chunk, laneChunks)
	go func() {
		defer close(chunks)
		input := bufio.NewReaderSize(from, chunkSize)
		input.Peek(1)
		if first, _ := input.Peek(input.Buffered()); !strings.HasPrefix(string(first), streamAccepted) {
			sendChunks(chunks, input)
			return
		}
		for newest := uint64(0); ; {
			data, term, err := readMessage(input)
			if err != nil {
				chunks <- chunk{nil, time.Now()}
				return
			}
			if term > newest && i.orders.Load().Links[addr].In.Unnoticed {
				fmt.Fprintf(dialler, "{\"term\":%d}\n", term)
			}
			newest = max(newest, term)
			chunks <- chunk{data, time.Now()}
		}
	}()
	return chunks
}

// readMessage returns a line with the bytes that it announces, and the term in which its sender says that it leads.
func readMessage(input *bufio.Reader) (data []byte, term uint64, err error) {
	if data, err = input.ReadBytes('\n'); err != nil {
		return nil, 0, err
	}
	var message struct {
		Term   uint64 `json:"term"`
		Update struct {
			PatchSize int `json:"patch_size"`
		} `json:"update"`
	}
	_ = json.Unmarshal(data, &message) // The first lines are HTTP's.
	patch := make([]byte, message.Update.PatchSize)
	_, err = io.ReadFull(input, patch)
	return append(data, patch...), message.Term, err
}

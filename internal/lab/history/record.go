package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// Record is what one Probe saw.
type Record struct {
	Header
	Ops []Op
}

// Header is the first line of a Record's file. Each further line is an Op.
type Header struct {
	Run    string `json:"run"`
	Chains int    `json:"chains"`
	// ClockError bounds how far the recording machine's clock was from the true time.
	ClockError time.Duration `json:"clock_error"`
	Count      int           `json:"ops"`
	// Markets has one for each Probe. They need no clock, and so no merging.
	Markets []Market `json:"markets,omitempty"`
	Books   []*Book  `json:"books,omitempty"`
	// Rentals need no allowance for clocks: each was watched from one machine.
	Rentals []*Rental `json:"rentals,omitempty"`
}

// Merge joins all the records of one run. It widens each op by its machine's
// clock error, so that ops count as ordered only if they certainly were.
func Merge(records ...Record) (Record, error) {
	if len(records) == 0 {
		return Record{}, errors.New("there is no record to check")
	}
	merged := Record{Header: Header{Run: records[0].Run, Chains: records[0].Chains}}
	for _, r := range records {
		if r.Run != merged.Run || r.Chains != merged.Chains {
			return Record{}, fmt.Errorf("the records are of different runs: %q on %d chains and %q on %d",
				merged.Run, merged.Chains, r.Run, r.Chains)
		}
		merged.Markets = append(merged.Markets, r.Markets...)
		merged.Books = append(merged.Books, r.Books...)
		merged.Rentals = append(merged.Rentals, r.Rentals...)
		for _, op := range r.Ops {
			op.Call, op.Return = op.Call.Add(-r.ClockError), op.Return.Add(r.ClockError)
			op.widened += 2 * r.ClockError
			merged.Ops = append(merged.Ops, op)
		}
	}
	return merged, nil
}

// Save writes the record to a file.
func (r Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file) // It keeps the first error for Flush.
	out := json.NewEncoder(buffer)
	r.Count = len(r.Ops)
	out.Encode(r.Header)
	for _, op := range r.Ops {
		out.Encode(op)
	}
	return errors.Join(buffer.Flush(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return Record{}, err
	}
	defer file.Close()
	in := json.NewDecoder(file)
	var r Record
	err = in.Decode(&r.Header)
	for err == nil && len(r.Ops) < r.Count {
		var op Op
		err = in.Decode(&op)
		r.Ops = append(r.Ops, op)
	}
	if err != nil {
		return Record{}, fmt.Errorf("%s is not a whole record: %w", path, err)
	}
	return r, nil
}

package drill

import (
	"bytes"
	"encoding/base64"
	"html/template"
	"image"
	"image/color"
	"image/png"
	"slices"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

// What the probes got from a chain during one step. The better outcome wins,
// since probes also write to nodes that are bound to refuse.
const (
	nothingServed = iota
	readsServed
	writesServed
)

var heatColours = color.Palette{
	nothingServed: color.RGBA{0xd6, 0x45, 0x45, 0xff},
	readsServed:   color.RGBA{0xf0, 0xb4, 0x29, 0xff},
	writesServed:  color.RGBA{0x8f, 0xd1, 0xb0, 0xff},
}

// heatmap draws a row for each chain and two columns for each tick, as a data URL.
func (a axis) heatmap(record history.Record) template.URL {
	columns := max(int(min(a.end.Sub(a.start)/(tick/2), 2*chartWidth)), 1)
	// Each cell holds the latest news of its chain. Its writer tries again at once
	// after a refusal, so only a refusal or a silence can end a stretch of green.
	type news struct{ read, write, readFailed, writeFailed bool }
	cells := make([]news, columns*record.Chains)
	for i := range record.Ops {
		op := &record.Ops[i]
		if op.Return < a.start || op.Return >= a.end || op.Outcome == history.Moved {
			continue
		}
		at := op.Return
		if !op.Outcome.Final() {
			at = max(op.Call, a.start)
		}
		cell := &cells[int(op.Chain)*columns+int(float64(columns)*float64(at-a.start)/float64(a.end-a.start))]
		cell.read = cell.read || op.Kind == history.Read && op.Outcome.Final()
		cell.write = cell.write || isNewWrite(op) && op.Outcome.Final()
		cell.readFailed = cell.readFailed || op.Kind == history.Read && op.Outcome == history.TryAgain
		cell.writeFailed = cell.writeFailed || op.Kind == history.Write && !op.Outcome.Final()
	}

	picture := image.NewPaletted(image.Rect(0, 0, columns, record.Chains), heatColours)
	for chain := range record.Chains {
		reads, writes := true, true
		row := cells[chain*columns:][:columns]
		for column, cell := range row {
			// A replica that was cut off refuses reads, while the chain's others serve them.
			readSoon := slices.ContainsFunc(row[column:min(column+3, columns)], func(n news) bool { return n.read })
			reads, writes = cell.read || reads && (readSoon || !cell.readFailed), cell.write || writes && !cell.writeFailed
			switch {
			case writes:
				picture.SetColorIndex(column, chain, writesServed)
			case reads:
				picture.SetColorIndex(column, chain, readsServed)
			}
		}
	}
	var encoded bytes.Buffer
	png.Encode(&encoded, picture) // It fails only if the writer does.
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(encoded.Bytes()))
}

package command

import "slices"

// maxLCSCells bounds the product of the two lengths. So many take about two milliseconds.
const maxLCSCells = 1 << 20

// match is a run of bytes that both strings have, with where it starts in each.
type match struct{ inA, inB, size int }

func lcs(x *execution, c call, p Protocol, out []byte) []byte {
	a, b := x.header(c.keys[0]), x.header(c.keys[1])
	if a.exists() && a.keyType != typeString || b.exists() && b.keyType != typeString {
		x.fail(errNotStrings)
	}
	var onlyLength, indexes, withSizes bool
	var minSize int64
	for options := c.args[2:]; len(options) > 0; options = options[1:] {
		switch {
		case Is(options[0], "len"):
			onlyLength = true
		case Is(options[0], "idx"):
			indexes = true
		case Is(options[0], "withmatchlen"):
			withSizes = true
		case Is(options[0], "minmatchlen") && len(options) > 1:
			options = options[1:]
			minSize = x.integer(options[0], errNotInteger)
		default:
			x.fail(errSyntax)
		}
	}
	if onlyLength && indexes {
		x.fail(errLengthAndIndexes)
	}
	cells := len(a.body) * len(b.body)
	if cells > maxLCSCells {
		x.fail(errLCSTooLarge)
	}
	if x.err == nil { // Work that is refused must not count against the rest of an EXEC.
		x.compute(cells / 128)
	}
	if x.err != nil {
		return out
	}

	matches := commonRuns(a.body, b.body)
	var common []byte
	for _, m := range slices.Backward(matches) {
		common = append(common, a.body[m.inA:][:m.size]...)
	}
	if onlyLength {
		return AppendInt(out, int64(len(common)))
	} else if !indexes {
		return AppendBulk(out, common)
	}
	matches = slices.DeleteFunc(matches, func(m match) bool { return int64(m.size) < minSize })
	out = AppendArray(AppendBulk(AppendMap(out, p, 2), "matches"), len(matches))
	for _, m := range matches {
		out = m.reply(withSizes).encode(out, p)
	}
	return AppendInt(AppendBulk(out, "len"), int64(len(common)))
}

func (m match) reply(withSize bool) result {
	reply := result{kind: resultArray}
	for _, start := range []int{m.inA, m.inB} {
		span := result{kind: resultArray}
		span.add(integer(start))
		span.add(integer(start + m.size - 1))
		reply.add(span)
	}
	if withSize {
		reply.add(integer(m.size))
	}
	return reply
}

// commonRuns returns a longest common subsequence, last run first. Of several, it chooses the one that Redis does.
func commonRuns(a, b []byte) (runs []match) {
	// lengths[i*width+j] is the answer for a[:i] and b[:j].
	width := len(b) + 1
	lengths := make([]uint16, (len(a)+1)*width)
	for i := range a {
		above, row := lengths[i*width:], lengths[(i+1)*width:]
		for j := range b {
			if a[i] == b[j] {
				row[j+1] = above[j] + 1
			} else {
				row[j+1] = max(above[j+1], row[j])
			}
		}
	}
	for i, j := len(a), len(b); i > 0 && j > 0; {
		switch {
		case a[i-1] == b[j-1]:
			if last := len(runs) - 1; last < 0 || runs[last].inA != i || runs[last].inB != j {
				runs = append(runs, match{})
			}
			i, j = i-1, j-1
			runs[len(runs)-1] = match{i, j, runs[len(runs)-1].size + 1}
		case lengths[(i-1)*width+j] > lengths[i*width+j-1]:
			i--
		default:
			j--
		}
	}
	return runs
}

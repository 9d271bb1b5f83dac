package blob

import "io"

// Copy copies the value's bytes, damaged or not, to the same place in another file.
func (r Ref) Copy(to io.WriterAt, from io.ReaderAt) error {
	_, err := io.Copy(io.NewOffsetWriter(to, r.offset()), io.NewSectionReader(from, r.offset(), int64(r.Size())))
	return err
}

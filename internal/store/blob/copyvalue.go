package blob

import "io"

// Move appends the value's bytes, damaged or not, to another file that ends at the offset. It changes the Ref to point there.
func (r Ref) Move(to io.Writer, id FileID, offset int64, from io.ReaderAt) error {
	value := make([]byte, r.Size())
	if _, err := from.ReadAt(value, r.offset()); err != nil && err != io.EOF {
		return err
	}
	be.PutUint32(r[2:], uint32(id))
	be.PutUint32(r[6:], uint32(offset))
	_, err := to.Write(value)
	return err
}

package disk

import "os"

// isOpenOnce is always false, since macOS does not say.
func isOpenOnce(*os.File) bool { return false }

package main

import "os"

func isTerminal(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// clearLine lets a terminal's last line be written over. In a file, lines stay.
func clearLine() string {
	if isTerminal(os.Stdout) {
		return "\r\x1b[K"
	}
	return ""
}

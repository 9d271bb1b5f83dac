package textfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	for name, saved := range map[string]string{
		"plain":   "a b\né\n",
		"Windows": "\ufeffa b\r\né\r\n",
		"old Mac": "a b\ré\r",
		"pasted":  "  a b\u00a0\n\té \n",
		"joined":  "\ufeffa b\n\ufeffé\n",
		"UTF-16":  "\xff\xfea\x00 \x00b\x00\r\x00\n\x00\xe9\x00\n\x00",
	} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Read(path); err != nil || string(got) != "a b\né\n" {
			t.Errorf("%s: %q, %v", name, got, err)
		}
	}
}

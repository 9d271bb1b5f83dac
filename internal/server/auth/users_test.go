package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func loadUsers(t *testing.T, lines ...string) (*Users, error) {
	path := filepath.Join(t.TempDir(), "users")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadUsers(path)
}

func TestBadUsersFiles(t *testing.T) {
	good, _ := UserLine("shop", ReadWrite, "secret")
	for text, want := range map[string]string{
		"":                       "names no user",
		"shop read-write secret": "users:1: want NAME ACCESS",
		good[:len(good)-2]:       "users:1: want NAME ACCESS",
		good + "\n" + good:       "users:2: the user shop is named twice",
		strings.Replace(good, "read-write", "admin", 1): "must be read-only or read-write",
	} {
		if _, err := loadUsers(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
	if _, err := UserLine("two words", ReadOnly, "secret"); err == nil {
		t.Error("a name with a space was accepted")
	}
}

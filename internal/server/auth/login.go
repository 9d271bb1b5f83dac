package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// loginWait is how long a login may wait in each of its two queues.
	loginWait = 5 * time.Second
	// maxVerdicts bounds the cache of verdicts, which is emptied when it is full.
	maxVerdicts = 1 << 16
)

// ErrBusy is a reply for a client.
var ErrBusy = errors.New("UNAVAILABLE too many logins are waiting; the password was not checked")

// Logins limits how fast passwords can be guessed, without letting a guesser keep others out.
//
// Delaying only the wrong answers would limit nothing: a guesser would take a millisecond's
// silence for a no, and try again on a new connection. So a password is not even looked at until
// the attempts ahead of it have paid for their slow hashes. It passes two queues, each served in order:
//
//   - Its host's. When it is first, it is answered at once if this host has sent the same name and
//     password before. A pool of connections is therefore quick, and so is a client that keeps
//     sending an outdated password, which delays nobody.
//   - The node's, where each host has at most one attempt. Hosts thus take turns, and
//     all the guessers together get one slow hash at a time.
type Logins struct {
	users *Users
	key   []byte        // for the verdicts' digests; it never leaves memory
	node  chan struct{} // full while an attempt is being checked

	mu       sync.Mutex
	hosts    map[string]*hostQueue
	verdicts map[string]bool // by a digest of host, name, password and the user's line, which a reload may change
}

type hostQueue struct {
	first    chan struct{} // full while one of the host's attempts is first
	attempts int           // guarded by Logins.mu
}

// NewLogins returns the checker of the given users.
func NewLogins(users *Users) *Logins {
	return &Logins{
		users: users, key: []byte(rand.Text()), node: make(chan struct{}, 1),
		hosts: map[string]*hostQueue{}, verdicts: map[string]bool{},
	}
}

// Check returns the user, or nil for a wrong name or password. It fails if
// it waits too long, or if cancel is closed before the password has been looked at.
func (l *Logins) Check(host, name, password string, cancel <-chan struct{}) (*User, error) {
	queue := l.join(host)
	defer l.leave(host, queue)
	if !enter(queue.first, cancel) {
		return nil, ErrBusy
	}
	defer func() { <-queue.first }()

	user, mac := l.users.find(name), hmac.New(sha256.New, l.key)
	fmt.Fprintf(mac, "%q %q %q %q", host, name, password, user.line)
	digest := string(mac.Sum(nil))
	right, known := l.verdict(digest)
	if !known {
		// Getting this far tells a guesser something, so the attempt can no longer be called off.
		if !enter(l.node, nil) {
			return nil, ErrBusy
		}
		right = user.authenticate(password)
		l.remember(digest, right)
		<-l.node
	}
	if !right || user.Valid.Err() != nil {
		return nil, nil
	}
	return user, nil
}

// enter waits for the one place in a channel, and reports whether it got it.
func enter(place chan<- struct{}, cancel <-chan struct{}) bool {
	select {
	case place <- struct{}{}:
		return true
	case <-cancel:
	case <-time.After(loginWait):
	}
	return false
}

func (l *Logins) join(host string) *hostQueue {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hosts[host] == nil {
		l.hosts[host] = &hostQueue{first: make(chan struct{}, 1)}
	}
	l.hosts[host].attempts++
	return l.hosts[host]
}

func (l *Logins) leave(host string, queue *hostQueue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if queue.attempts--; queue.attempts == 0 {
		delete(l.hosts, host)
	}
}

func (l *Logins) verdict(digest string) (right, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	right, known = l.verdicts[digest]
	return right, known
}

func (l *Logins) remember(digest string, right bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.verdicts) == maxVerdicts {
		clear(l.verdicts)
	}
	l.verdicts[digest] = right
}

// Package usage keeps, in memory, who has lately asked a node how much, and its slow questions.
package usage

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// DefaultSlow is how long a question takes before it is logged.
	DefaultSlow = time.Second
	// A minute tells mostUsers of a token apart, and counts its others as one.
	mostUsers, otherUsers = 2000, "(others)"
	// keptSlow is how many slow questions a node keeps, and a report lists. It logs so many at once, and then loggedEachSecond.
	keptSlow, loggedEachSecond = 100, 1
	// mostParameters is how many bytes of a question are logged.
	mostParameters = 2000

	minutes = int64(wire.LongestTop/wire.Minute) + 1
)

// Ledger is safe for concurrent use. Its methods take names of package asker.
type Ledger struct {
	node    string
	slow    time.Duration
	logger  *slog.Logger
	logging *rate.Limiter

	mu      sync.Mutex
	minutes [minutes]minute
	open    map[*Question]bool // whether it waits for readings
	latest  []wire.SlowQuestion
}

type minute struct {
	number int64
	askers map[wire.Asker]*wire.Usage
	users  map[string]int // by token
}

// NewLedger returns that of a node.
func NewLedger(node string, slow time.Duration, logger *slog.Logger) *Ledger {
	return &Ledger{
		node: node, slow: cmp.Or(slow, DefaultSlow), logger: logger,
		logging: rate.NewLimiter(loggedEachSecond, keptSlow), open: map[*Question]bool{},
	}
}

func identify(name string) (who wire.Asker, address string) {
	who.Token, address, who.User = asker.Parts(name)
	if plain, err := url.PathUnescape(who.User); err == nil { // as the clients send it
		who.User = plain
	}
	who.User = strings.ToValidUTF8(who.User, "?")
	return who, address
}

// entry returns that of the present minute. The caller holds the lock.
func (l *Ledger) entry(who wire.Asker) *wire.Usage {
	number := time.Now().Unix() / 60
	m := &l.minutes[number%minutes]
	if m.number != number || m.askers == nil {
		*m = minute{number, map[wire.Asker]*wire.Usage{}, map[string]int{}}
	}
	if m.askers[who] == nil && m.users[who.Token] >= mostUsers {
		who.User = otherUsers
	}
	if m.askers[who] == nil {
		m.askers[who] = &wire.Usage{Asker: who}
		m.users[who.Token]++
	}
	return m.askers[who]
}

// Worked notes that a core has worked for a question, to whichever node that was put.
func (l *Ledger) Worked(name string, took time.Duration) {
	who, _ := identify(name)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entry(who).WorkSeconds += took.Seconds()
}

// Question is one that was put to this node.
type Question struct {
	ledger *Ledger
	name   string
	began  time.Time
	waited time.Duration
}

// Begin notes a question, which must be ended.
func (l *Ledger) Begin(name string) *Question {
	q := &Question{ledger: l, name: name, began: time.Now()}
	q.setWaiting(false)
	return q
}

func (q *Question) setWaiting(waiting bool) {
	q.ledger.mu.Lock()
	defer q.ledger.mu.Unlock()
	q.ledger.open[q] = waiting
}

// Await runs the question's wait for readings, which does not make it slow.
func (q *Question) Await(wait func() error) error {
	began := time.Now()
	q.setWaiting(true)
	err := wait()
	q.setWaiting(false)
	q.waited += time.Since(began)
	return err
}

// Waited returns how long the question has waited for readings. It may be nil.
func (q *Question) Waited() time.Duration {
	if q == nil {
		return 0
	}
	return q.waited
}

// Outcome is how a question has ended.
type Outcome struct {
	Path       string
	Parameters url.Values
	Status     int
	Bytes      int
	// Stalled is how long it waited for its client.
	Stalled time.Duration
}

// End counts the question, and logs it if it was slow.
func (q *Question) End(o Outcome) {
	l, took := q.ledger, time.Since(q.began)-q.waited-o.Stalled
	who, address := identify(q.name)
	used := wire.Usage{Questions: 1, Seconds: took.Seconds(), Bytes: int64(o.Bytes)}
	if o.Status == http.StatusTooManyRequests {
		used.Refused = 1
	} else if o.Status >= http.StatusBadRequest {
		used.Failed = 1
	}
	if took >= l.slow && used.Refused == 0 { // one that is refused has only stood in a queue
		used.Slow = 1
		l.logSlow(wire.SlowQuestion{
			Asker: who, Time: time.Now().UnixMilli(), Node: l.node, Address: address,
			Took: wire.Duration(took.Milliseconds()), Status: o.Status, Path: cut(o.Path), Parameters: spell(o.Parameters),
		})
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, q)
	add(l.entry(who), &used)
}

func (l *Ledger) logSlow(s wire.SlowQuestion) {
	if l.logging.Allow() {
		l.logger.Info("slow question", "took", s.Took.Std(), "token", s.Token, "user", s.User, "address", s.Address,
			"status", s.Status, "path", s.Path, "parameters", s.Parameters)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = append(l.latest[max(0, len(l.latest)+1-keptSlow):], s)
}

func spell(v url.Values) string {
	var pairs []string
	for name, values := range v {
		pairs = append(pairs, cut(name)+"="+cut(strings.Join(values, ",")))
	}
	slices.Sort(pairs)
	return cut(strings.Join(pairs, " "))
}

// cut shares no memory with a long text.
func cut(text string) string {
	if len(text) > mostParameters {
		text = text[:mostParameters] + "..."
	}
	return strings.ToValidUTF8(text, "?")
}

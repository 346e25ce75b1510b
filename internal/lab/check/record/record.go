// Package record defines the file in which a check keeps everything that it sent
// to an archive and got back: one JSON event a line, all timed by one monotonic clock.
package record

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	prom "github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
)

// Kind says what an event is, and so which of its fields are set.
type Kind string

// The kinds of event.
const (
	Start    Kind = "start"    // Wall and Nodes; the first event
	Probe    Kind = "probe"    // Node's readiness changed to Status between Begin and End
	Layout   Kind = "layout"   // the placement or the horizon changed to Cluster between Begin and End
	Taken    Kind = "taken"    // Write holds readings that were taken, and may never be sent
	Write    Kind = "write"    // Write and Result
	Declare  Kind = "declare"  // Declaration and Version
	List     Kind = "list"     // Query.Match and Listing
	Query    Kind = "query"    // Query and Answer
	Readings Kind = "readings" // Query and Readings
	PromQL   Kind = "promql"   // Query and Matrix
	Fed      Kind = "fed"      // Samples, given to an agent, a relay or an import
	// Restored has Query and Readings of a second archive, after the restore of a backup that was
	// made from Begin to End. Without a Query, the restore failed.
	Restored Kind = "restored"
	Finish   Kind = "finish" // all deliveries are over; what follows reads everything back
)

// Way is how a request travelled.
type Way string

// The ways in and out.
const (
	JSON   Way = "json"   // one try at one node
	Binary Way = "binary" // the same, in the Go client's encoding
	Client Way = "client" // the Go client, which fails over between all nodes
	Agent  Way = "agent"
	Relay  Way = "relay"
	Import Way = "import"
	// Producer is the Go client's. Such a write lasts from its first reading to the end of a flush.
	Producer Way = "producer"
)

// Event is one request with its reply, or one observation.
type Event struct {
	// Line is the event's place in the file, from 1.
	Line int  `json:"-"`
	Kind Kind `json:"kind"`
	// Begin is before the first byte was sent, and End after the last came back.
	Begin time.Duration `json:"begin"`
	End   time.Duration `json:"end"`
	Node  string        `json:"node,omitempty"`
	Way   Way           `json:"way,omitempty"`
	// Mover is set on every event of a machine that begins new terms, to its name.
	Mover string `json:"mover,omitempty"`

	// Status is the HTTP status, or 0 if no whole reply came.
	Status int    `json:"status,omitempty"`
	Code   string `json:"code,omitempty"`
	Error  string `json:"error,omitempty"`
	// Malformed says what is wrong with the form of a reply.
	Malformed string `json:"malformed,omitempty"`

	Wall        time.Time           `json:"wall,omitzero"`
	Nodes       []string            `json:"nodes,omitempty"`
	Cluster     *client.Cluster     `json:"cluster,omitempty"`
	Write       *client.Write       `json:"write,omitempty"`
	Result      *client.WriteResult `json:"result,omitempty"`
	Declaration *client.Declaration `json:"declaration,omitempty"`
	Version     uint64              `json:"version,omitempty"`
	Query       *client.Query       `json:"query,omitempty"`
	Listing     *client.Listing     `json:"listing,omitempty"`
	Answer      *client.Answer      `json:"answer,omitempty"`
	Readings    *client.Readings    `json:"readings,omitempty"`
	Matrix      prom.Matrix         `json:"matrix,omitempty"`
	Samples     []Sample            `json:"samples,omitempty"`
	// Period is the declared one of an agent's samples, once it is known.
	Period client.Duration `json:"period,omitempty"`
}

// The usual times between the samples of a relay and of an import, in milliseconds.
const (
	RelayInterval  = 1000
	ImportInterval = 30_000
)

// AgentMetric is the stream that an agent under check fills with the time, in Unix milliseconds. The run's own
// machines do not have it.
const AgentMetric = "running_jobs"

// Sample is a value that an agent, a relay or an import was given. Within a source, no two
// finite values are the same. An agent stamps its own readings, so there Time is near
// the reading's; otherwise it is exact.
type Sample struct {
	Machine string       `json:"machine"`
	Metric  string       `json:"metric"`
	Time    int64        `json:"time"`
	Value   client.Float `json:"value"`
	// Killed is when the agent was killed, on a sample that is named again as the last before that.
	Killed int64 `json:"killed,omitempty"`
	// Off says, on such a sample, that the whole machine was off from then until the next one.
	Off bool `json:"off,omitempty"`
	// GivenUp says, on a sample that is named again, that the agent logged its collector as failing at that tick.
	GivenUp bool `json:"given_up,omitempty"`
	// Late marks a sample that a relay was given after newer ones. It may end as a hole.
	Late bool `json:"late,omitempty"`
}

// Decided reports whether the archive gave its verdict on a request, for or against.
func (e *Event) Decided() bool {
	return e.Status != 0 && e.Status != 429 && e.Status < 500
}

// Writer appends events to a record. It is safe for use by many goroutines.
type Writer struct {
	origin time.Time

	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// NewWriter begins a record of requests to the named nodes.
func NewWriter(out io.Writer, nodes []string) *Writer {
	w := &Writer{origin: time.Now(), out: bufio.NewWriterSize(out, 1<<18)}
	w.Add(&Event{Kind: Start, Wall: w.origin, Nodes: nodes})
	return w
}

// Now reads the record's clock.
func (w *Writer) Now() time.Duration { return time.Since(w.origin) }

// Add appends an event. A failure is kept for Flush.
func (w *Writer) Add(e *Event) {
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.out.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Flush writes out what is buffered, and returns the first failure so far.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.out.Flush())
}

// maxLine bounds one event. The longest, which read a run back, are some megabytes.
const maxLine = 1 << 30

// Read loads a whole record, on all cores.
func Read(in io.Reader) ([]*Event, error) {
	var events []*Event
	decoding, ctx := errgroup.WithContext(context.Background())
	decoding.SetLimit(runtime.GOMAXPROCS(0))
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, maxLine)
	for ctx.Err() == nil && lines.Scan() {
		e, line := &Event{Line: len(events) + 1}, bytes.Clone(lines.Bytes())
		events = append(events, e)
		decoding.Go(func() error { return e.decode(line) })
	}
	if err := errors.Join(decoding.Wait(), lines.Err()); err != nil {
		return nil, err
	}
	if len(events) == 0 || events[0].Kind != Start {
		return nil, errors.New("the file is no record: name one that lacuna check run wrote")
	}
	return events, nil
}

func (e *Event) decode(line []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(e)
	if err == nil && (!e.whole() || decoder.More()) {
		err = fmt.Errorf("an event of kind %q is unknown, lacks a field, or shares its line", e.Kind)
	}
	if err != nil {
		return fmt.Errorf("line %d of the record: %w", e.Line, err)
	}
	return nil
}

// whole reports whether e has the fields that its kind and status call for.
func (e *Event) whole() bool {
	failed := e.Status != 200 || e.Malformed != ""
	switch e.Kind {
	case Start, Probe, Fed, Finish:
		return true
	case Layout:
		return e.Cluster != nil
	case Taken:
		return e.Write != nil
	case Write:
		return e.Write != nil && (failed || e.Result != nil)
	case Declare:
		return e.Declaration != nil && len(e.Declaration.Machines) == 1
	case List:
		return e.Query != nil && (failed || e.Listing != nil)
	case Query:
		return e.Query != nil && (failed || e.Answer != nil)
	case Readings:
		return e.Query != nil && (failed || e.Readings != nil)
	case Restored:
		return failed || e.Query != nil && e.Readings != nil
	case PromQL:
		return e.Query != nil
	}
	return false
}

// Package client talks to a Lacuna archive.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// MediaType names the binary encoding in Content-Type and Accept.
const MediaType = "application/x-lacuna"

// Config says how to reach an archive.
type Config struct {
	// URLs are the addresses of one or more nodes. Any node takes any request.
	URLs []string
	// Token is sent as a bearer token.
	Token string
	// TLS, if set, replaces the default settings, usually to trust the cluster's own CA.
	TLS *tls.Config
	// Patience is how long a call keeps trying while no node will take it. Zero means
	// 30 seconds. If it is negative, a call tries each node once.
	Patience time.Duration
	// JSON makes the client use JSON where it would use the binary encoding.
	JSON bool
	// Transport, if set, replaces the client's own, and TLS is not used.
	Transport http.RoundTripper
}

// Client is safe for use by many goroutines.
type Client struct{}

var errPending = errors.New("client: not built yet")

// New returns a client. It connects when it is first used.
func New(cfg Config) (*Client, error) { return &Client{}, nil }

// Close releases the client's connections.
func (c *Client) Close() {}

// Declare applies a declaration and returns the inventory's version.
func (c *Client) Declare(ctx context.Context, d Declaration) (uint64, error) { return 0, errPending }

// Machines lists the machines that match; all of them if match is empty.
func (c *Client) Machines(ctx context.Context, match string) (*Listing, error) {
	return nil, errPending
}

// Write sends facts. Refusals are in the result, not the error.
func (c *Client) Write(ctx context.Context, w *Write) (WriteResult, error) {
	return WriteResult{}, errPending
}

// Query asks for figures with bounds.
func (c *Client) Query(ctx context.Context, q Query) (*Answer, error) { return nil, errPending }

// Readings returns the stored readings of a selection.
func (c *Client) Readings(ctx context.Context, s Selection) (*Readings, error) {
	return nil, errPending
}

// StreamReadings calls each for every source, and returns the totals.
func (c *Client) StreamReadings(ctx context.Context, s Selection, each func(*SourceReadings) error) (*Readings, error) {
	return nil, errPending
}

// Cluster describes the nodes and shards.
func (c *Client) Cluster(ctx context.Context) (*Cluster, error) { return nil, errPending }

// Ready returns nil if every node in the configuration is ready.
func (c *Client) Ready(ctx context.Context) error { return errPending }

// Call sends in, if not nil, as JSON to any endpoint, and decodes the reply into out, if not nil.
func (c *Client) Call(ctx context.Context, method, path string, params url.Values, in, out any) error {
	return errPending
}

// Lane tells fresh facts from old ones.
type Lane int

// The lanes.
const (
	Live Lane = iota
	Backlog
)

// Queue holds numbered facts until they are saved.
type Queue interface {
	// Take waits until the lane has facts, and lends a batch of them.
	Take(ctx context.Context, lane Lane) (Batch, error)
}

// Batch is facts lent by a Queue.
type Batch struct {
	Write
	// Done is called once every fact is saved or refused.
	Done func(WriteResult) error
}

// Drain sends what q holds until ctx ends.
func (c *Client) Drain(ctx context.Context, q Queue, trouble func(error)) error { return errPending }

// MaxWriteReadings is the most readings in one binary write.
const MaxWriteReadings = 1 << 24

// AppendBinary appends the binary form of w.
func (w *Write) AppendBinary(b []byte) ([]byte, error) { return b, errPending }

// WriteDecoder reads binary writes, reusing its memory.
type WriteDecoder struct{}

// Decode returns a write that is valid until the next call.
func (d *WriteDecoder) Decode(b []byte) (*Write, error) { return nil, errPending }

// AppendAnswerHead appends everything of a but Series and Sources.
func AppendAnswerHead(b []byte, a *Answer, series, reports int) []byte { return b }

// AppendSeries appends one self-contained series.
func AppendSeries(b []byte, s *Series) []byte { return b }

// AppendReport appends one self-contained report.
func AppendReport(b []byte, r *Report) []byte { return b }

// AppendBinary appends the binary form of a.
func (a *Answer) AppendBinary(b []byte) ([]byte, error) { return b, errPending }

// UnmarshalBinary reads an answer.
func (a *Answer) UnmarshalBinary(b []byte) error { return errPending }

// AppendSourceReadings appends one self-contained source of a binary readings stream.
func AppendSourceReadings(b []byte, s *SourceReadings) []byte { return b }

// AppendReadingsEnd ends a binary readings stream with everything of r but Sources.
func AppendReadingsEnd(b []byte, r *Readings) []byte { return b }

// DecodeSourceReadings reads what AppendSourceReadings wrote, and returns the rest of b.
func DecodeSourceReadings(b []byte, s *SourceReadings) ([]byte, error) { return b, errPending }

package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/wire"
)

// maxErrorBytes is the most that is read of a reply that is not the archive's own.
const maxErrorBytes = 64 << 10

// maxTrustedLength is the most memory that is set aside for a reply before it has come.
const maxTrustedLength = 64 << 20

// request is an HTTP request that can be sent to any node, any number of times.
type request struct {
	method, target      string
	contentType, accept string
	body                []byte
	// once forbids sending the request again when it may have taken effect.
	once bool
	// paced makes a 429 from one node hold the request back from all.
	paced bool
	// producing says that a producer sends it, which has a home node, and connects behind askers.
	producing bool
	// prompt says that a node in good health answers at once, and that a second copy costs little.
	prompt bool
	// question says that its time is worth comparing between nodes, and that it may be repeated for that.
	question bool
	// waitUntil is set for a question that a node may hold until then.
	waitUntil time.Time
	// answered holds the nodes whose reply is known already, and which are not asked.
	answered []*node
	// stream leaves the reply's body unread.
	stream bool
	// verdicts makes a 422 that lists refusals a good reply.
	verdicts bool
	// receipt is the client's, in a write or a declaration.
	receipt Receipt
	// live is set for a write from a queue's live lane.
	live *liveErrand
}

// reply is a good reply: whole in body, or to be read from stream.
type reply struct {
	node   *node
	binary bool
	body   *bytes.Buffer
	stream io.ReadCloser
	cancel context.CancelFunc
	// receipt comes with an acknowledgement, and so may backlogAfter.
	receipt      Receipt
	backlogAfter time.Duration
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (r *reply) close() {
	if r.stream != nil {
		r.stream.Close()
	} else {
		r.body.Reset()
		buffers.Put(r.body)
	}
	r.cancel()
}

// decodeJSON reads a whole reply into out.
func (r *reply) decodeJSON(out any) error {
	if err := json.Unmarshal(r.body.Bytes(), out); err != nil {
		return r.notFromANode(err)
	}
	return nil
}

func (r *reply) notFromANode(err error) error {
	return fmt.Errorf("%s did not reply as a Lacuna node does: %w", r.node.base, err)
}

type userKey struct{}

// WithUser returns a context for the questions that a program asks on a user's behalf. In an overload, its users
// divide the token's share equally.
func WithUser(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, userKey{}, name)
}

// send makes one HTTP request to one node.
func (c *Client) send(ctx context.Context, n *node, req *request) (*http.Response, error) {
	if req.producing {
		ctx = asProducer(ctx)
	}
	r, err := http.NewRequestWithContext(ctx, req.method, n.base+req.address(), bytes.NewReader(req.body))
	if err != nil {
		return nil, err
	}
	if token := c.token(); token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	if c.roots != nil {
		r = r.WithContext(context.WithValue(r.Context(), rootsKey{}, c.roots))
	}
	if req.contentType != "" {
		r.Header.Set("Content-Type", req.contentType)
	}
	if deadline, limited := ctx.Deadline(); limited && !req.paced {
		// It is rounded up, so that a node does not give up before the caller does.
		r.Header.Set(wire.TimeoutHeader, wire.FormatTimeout(time.Until(deadline)+time.Millisecond))
	}
	if user, named := ctx.Value(userKey{}).(string); named {
		r.Header.Set(wire.UserHeader, url.PathEscape(user))
	}
	if ctx.Value(asStoredKey{}) != nil {
		r.Header.Set(wire.AsStoredHeader, "1")
	}
	c.addIntroduction(r.Header)
	if req.receipt != "" {
		r.Header.Set(wire.ReceiptHeader, string(req.receipt))
	}
	if req.live != nil && !time.Now().Before(req.live.lateFrom) {
		r.Header.Set(wire.BacklogHeader, "1")
	}
	if req.accept != "" {
		r.Header.Set("Accept", req.accept)
	}
	if req.accept == MediaType {
		r.Header.Set("Accept", wire.AcceptLatest+wire.WholeListings+wire.SinceListings+wire.ToldListings)
		r.Header.Set("Accept-Encoding", "identity")
	}
	resp, err := c.roundTripWithClocks(r)
	if wrapped := (*url.Error)(nil); errors.As(err, &wrapped) {
		remedy := "check the address, and that the node is running"
		if certificate := (*tls.CertificateVerificationError)(nil); errors.As(err, &certificate) {
			remedy = "check the address, and give the cluster's CA certificate"
		} else if errors.Is(err, errRevoked) {
			remedy = "take its address out of the list or, if it is a node of a new cluster, restart this program"
		}
		return nil, fmt.Errorf("cannot reach %s: %w: %s", n.base, wrapped.Err, remedy)
	}
	return resp, err
}

// exchange is one attempt. Unless the request streams, it reads the whole reply,
// so that a node that dies half way through is failed over like any other.
func (c *Client) exchange(ctx context.Context, n *node, req *request) (*reply, error) {
	resp, err := c.send(ctx, n, req) //nolint:bodyclose // a stream is closed with its reply
	if err != nil {
		return nil, err
	}
	n.replied()
	r := &reply{node: n, binary: strings.HasPrefix(resp.Header.Get("Content-Type"), MediaType)}
	r.receipt = Receipt(resp.Header.Get(wire.ReceiptHeader))
	if millis, err := strconv.ParseUint(resp.Header.Get(wire.BacklogAfterHeader), 10, 16); err == nil {
		r.backlogAfter = time.Duration(millis) * time.Millisecond
	}
	good := resp.StatusCode/100 == 2
	if good && req.stream {
		r.stream = resp.Body
		return r, nil
	}
	defer resp.Body.Close()
	verdicts := req.verdicts && resp.StatusCode == http.StatusUnprocessableEntity
	var body io.Reader = resp.Body
	if !good && !verdicts {
		body = io.LimitReader(body, maxErrorBytes)
	}
	if r.body, err = readBody(body, resp.ContentLength); err != nil {
		return nil, fmt.Errorf("the reply from %s broke off: %w", n.base, err)
	}
	if good || verdicts {
		return r, nil
	}
	return nil, refusalOf(n, resp, r.body.Bytes())
}

// readBody reads a reply of an announced length, or of -1, into a buffer that earlier ones have used.
func readBody(body io.Reader, length int64) (*bytes.Buffer, error) {
	b := buffers.Get().(*bytes.Buffer)
	b.Grow(int(min(max(length, 0), maxTrustedLength)) + bytes.MinRead)
	_, err := b.ReadFrom(body)
	return b, err
}

// refusalOf reads the error in a reply, which may also come from a proxy.
func refusalOf(n *node, resp *http.Response, body []byte) *Error {
	var doc ErrorBody
	if json.Unmarshal(body, &doc) != nil || doc.Error == nil {
		doc.Error = Errorf(0, "http_"+strconv.Itoa(resp.StatusCode), "%s replied %.200q", n.base, bytes.TrimSpace(body))
	}
	doc.Error.Status = resp.StatusCode
	after := resp.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(after, 10, 24); err == nil {
		doc.Error.RetryAfter = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(after); err == nil {
		doc.Error.RetryAfter = time.Until(date)
	}
	return doc.Error
}

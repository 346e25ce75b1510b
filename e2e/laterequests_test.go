package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

// stalledLink passes questions on, and keeps a change until deliver.
type stalledLink struct {
	http.RoundTripper
	kept   *http.Request
	giveUp context.CancelFunc
}

func (l *stalledLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		return l.RoundTripper.RoundTrip(r)
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	l.kept = r.Clone(context.Background())
	l.kept.Body = io.NopCloser(bytes.NewReader(body))
	l.giveUp()
	return nil, context.Canceled
}

func (l *stalledLink) deliver(t *testing.T) (status int) {
	t.Helper()
	reply, err := l.RoundTripper.RoundTrip(l.kept)
	must(t, err)
	must(t, reply.Body.Close())
	return reply.StatusCode
}

func TestALateRequestUndoesNoLaterDecision(t *testing.T) {
	t.Parallel()
	secured, settings := nodetest.Secured(t)
	cluster := nodetest.Start(t, 4, secured)
	settings.URLs = cluster.URLs()[:1]
	admin, err := client.New(settings)
	must(t, err)
	defer admin.Close()
	ctx := t.Context()
	abandon := func(change func(context.Context, *client.Client) error) *stalledLink {
		ctx, cancel := context.WithCancel(ctx)
		link, stalled := &stalledLink{RoundTripper: client.NewTransport(settings.TLS), giveUp: cancel}, settings
		stalled.Transport = link
		c, err := client.New(stalled)
		must(t, err)
		defer c.Close()
		if err := change(ctx, c); !client.HasCode(err, "unknown_outcome") {
			t.Errorf("a request that was given up: %v", err)
		}
		return link
	}
	token := client.Token{Name: "ayr", Role: "read"}
	_, err = admin.CreateToken(ctx, token)
	must(t, err)

	late := []*stalledLink{
		abandon(func(ctx context.Context, c *client.Client) error {
			return c.SetRetention(ctx, wire.RetentionChange{Retention: "2d", Confirm: true})
		}),
		abandon(func(ctx context.Context, c *client.Client) error { return c.SetMemberState(ctx, "n4", "leaving") }),
		abandon(func(ctx context.Context, c *client.Client) error { return c.RevokeToken(ctx, token.Name) }),
	}
	// Setting what is set already is a decision too.
	must(t, admin.SetRetention(ctx, wire.RetentionChange{Retention: "forever"}))
	must(t, admin.SetMemberState(ctx, "n4", "active"))
	must(t, admin.RevokeToken(ctx, token.Name))
	_, err = admin.CreateToken(ctx, token)
	must(t, err)
	for _, link := range late {
		if status := link.deliver(t); status != http.StatusConflict {
			t.Errorf("%s got %d", link.kept.URL.Path, status)
		}
	}

	state, err := admin.Cluster(ctx)
	must(t, err)
	members, err := admin.Members(ctx)
	must(t, err)
	tokens, err := admin.Tokens(ctx)
	must(t, err)
	if state.Retention != "forever" || len(members) != 4 || members[3].State != "active" ||
		!slices.ContainsFunc(tokens, func(t client.Token) bool { return t.Name == token.Name }) {
		t.Errorf("the retention is %s, the nodes are %v, and the tokens %v", state.Retention, members, tokens)
	}
}

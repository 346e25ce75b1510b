package e2e

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

func TestATokenExpiresByTheTimeThatNodesAgreeOn(t *testing.T) {
	t.Parallel()
	var ahead [3]atomic.Int64
	secure, settings := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, secure, func(cfg *node.Config) {
		by := &ahead[cfg.Name[1]-'1']
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(by.Load())) }
	})
	connect := func(token string, urls ...string) *client.Client {
		cfg := settings
		cfg.Token, cfg.URLs = token, urls
		c, err := client.New(cfg)
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	token := client.Token{Name: "job", Role: "write", Sites: []string{"ayr"}, Expires: time.Now().UnixMilli() + 180_000}
	secret, err := connect(settings.Token, cluster.URLs()...).CreateToken(t.Context(), token)
	must(t, err)

	ahead[0].Store(int64(time.Hour))
	shown, err := connect(secret, cluster.URL(0)).Token(t.Context())
	if err != nil || shown.Expires != token.Expires {
		t.Fatalf("with one wrong clock: %+v, %v", shown, err)
	}

	for i := range ahead {
		ahead[i].Store(int64(4 * time.Minute))
	}
	for _, url := range cluster.URLs() {
		site := connect(secret, url)
		waittest.Eventually(t, "the token to expire", func() bool {
			_, err := site.Machines(t.Context(), "")
			return client.HasCode(err, client.CodeUnauthorized) && strings.Contains(err.Error(), "expired at")
		})
		if _, err := site.Write(t.Context(), &client.Write{}); !client.HasCode(err, client.CodeUnauthorized) {
			t.Errorf("a write with an expired token: %v", err)
		}
	}
}

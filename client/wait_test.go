package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestAWaitPassesNodesThatAreYetToBeUpgraded(t *testing.T) {
	replying := func(status int, body string) string {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		}))
		t.Cleanup(node.Close)
		return node.URL
	}
	old := replying(400, `{"error": {"code": "invalid", "message": "unknown parameter \"wait\": the parameters are expr, time"}}`)
	upgraded := replying(200, `{"waited": {"reason": "decided", "for": "1s"}}`)
	ask := func(urls ...string) (err error) {
		c, _ := client.New(client.Config{URLs: urls}) // they are addresses
		defer c.Close()
		for range urls { // each is first once
			if _, err = c.Evaluate(t.Context(), client.Expression{Expr: "up > 0", Wait: client.Minute}); err != nil {
				break
			}
		}
		return err
	}
	if err := ask(old, old, upgraded); err != nil {
		t.Error(err)
	}
	if err := ask(old, old); !client.HasCode(err, client.CodeInvalid) || !strings.Contains(err.Error(), "upgrade it") {
		t.Errorf("old nodes alone give %v", err)
	}
}

package node

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func TestABusyNodeIsNotTakenForAFrozenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var takes, dials atomic.Int64
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			time.Sleep(time.Duration(takes.Load()))
			_, _ = io.WriteString(w, `{"saved":0}`)
		})}
		tellProgress(server)
		l, dial := slowListener(t, 0)
		go server.Serve(l) //nolint:errcheck // it ends with the listener
		transport := client.NewTransport(&tls.Config{InsecureSkipVerify: true})
		transport.Proxy = nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			return dial(), nil
		}
		c, err := client.New(client.Config{URLs: twoNodes, Transport: transport})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for _, d := range []time.Duration{time.Millisecond, workingAfter, 3 * time.Second, time.Millisecond, time.Second} {
			takes.Store(int64(d))
			if _, err := c.Write(t.Context(), new(client.Write)); err != nil || dials.Load() != 1 {
				t.Errorf("a write of %v: %d dials, error %v", d, dials.Load(), err)
			}
			time.Sleep(time.Minute)
		}

		// Whoever else it is, a proxy perhaps, gets the reply alone.
		conn := tls.Client(dial(), &tls.Config{InsecureSkipVerify: true})
		defer conn.NetConn().Close()
		status := make([]byte, len("HTTP/1.1 200"))
		_, _ = io.WriteString(conn, "POST /v1/write HTTP/1.1\r\nHost: a.test\r\n\r\n")
		if _, err := io.ReadFull(conn, status); string(status) != "HTTP/1.1 200" {
			t.Errorf("got %q, %v", status, err)
		}
	})
}

//go:build linux

package node

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/wire"
)

func clientHello(t *testing.T, protocols ...string) string {
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		_ = tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}).Handshake() // nobody replies
	}()
	hello := make([]byte, firstBytes)
	n, err := far.Read(hello)
	if err != nil {
		t.Fatal(err)
	}
	return string(hello[:n])
}

const panel = "GET /v1/query?metric=load&from=now-1h&to=now&step=1m HTTP/1.1\r\nHost: a\r\n\r\n"

func TestThePorchTurnsAwayOnlyDashboardsAndAskersHandshakes(t *testing.T) {
	asker := clientHello(t, "h2", "http/1.1")
	for first, turnedAway := range map[string]bool{
		panel: true,
		asker: true,
		"POST /api/v1/query_range HTTP/1.1\r\n\r\nquery=up":                    true,
		"POST /api/v1/query_range HTTP/1.1\r\nFromalert: true\r\n\r\nquery=up": false,
		strings.Replace(panel, "1m", "1h", 1):                                  false,
		panel[:len(panel)-2]:                                                   false,
		asker[:len(asker)-1]:                                                   false,
		clientHello(t, "http/1.1", wire.ProducerProtocol):                      false,
		clientHello(t): false,
		"GET /api/v1/query?query=up HTTP/1.1\r\n\r\n": false,
		"POST /v1/write HTTP/1.1\r\n\r\n":             false,
		"GET /v1/ready HTTP/1.1\r\n\r\n":              false,
		"":                                            false,
	} {
		if got := refusalOf([]byte(first)) != nil; got != turnedAway {
			t.Errorf("%.80q is turned away: %v", first, got)
		}
	}
}

// everyHost has been refused.
type everyHost struct{}

func (everyHost) HasRefused(string) bool { return true }
func (everyHost) NoteConnection()        {}
func (everyHost) Note(string) bool       { return true }

func TestThePorchRepliesToAFloodAndLeavesAWriteUnread(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	send := func(text string) net.Conn {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err == nil {
			t.Cleanup(func() { conn.Close() })
			_, err = io.WriteString(conn, text)
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	const write = "POST /v1/write HTTP/1.1\r\nHost: a\r\n\r\n"
	flood, _ := send(panel), send(write) // before the porch opens, so that it waits for neither
	p := newPorch(l, everyHost{}, func() bool { return true }, 1, prometheus.NewRegistry())
	defer p.Close()
	conn, err := p.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil || request.URL.Path != "/v1/write" {
		t.Errorf("it let in %v: %v", request, err)
	}
	reply, err := http.ReadResponse(bufio.NewReader(flood), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode != http.StatusTooManyRequests || !strings.Contains(string(body), wire.CodeOverloaded) {
		t.Errorf("the flood got %s %s: %v", reply.Status, body, err)
	}
}

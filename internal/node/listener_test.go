package node

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/wire"
)

var twoNodes = []string{"https://a.test", "https://b.test"}

// pipes is a listener without sockets, so that tests run on a virtual clock.
type pipes struct {
	net.Listener
	conns chan net.Conn
}

func (pipes) Close() error { return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// slowListener has handshakes that take cost each, on two cores. It also returns a way to connect.
func slowListener(t *testing.T, cost time.Duration) (_ net.Listener, dial func() net.Conn) {
	return starvedListener(t, cost, func() bool { return false })
}

func starvedListener(t *testing.T, cost time.Duration, starved func() bool) (_ net.Listener, dial func() net.Conn) {
	dir := t.TempDir()
	if _, err := auth.Init(dir, nil); err != nil {
		t.Fatal(err)
	}
	credentials, err := auth.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	slow := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(cost)
		return credentials.ServerTLS(), nil
	}}
	raw := pipes{conns: make(chan net.Conn)}
	t.Cleanup(func() { close(raw.conns) })
	l, _ := listenTLS(raw, slow, 2, func() bool { return false }, starved, func() bool { return false }, api.NewExcess(2), prometheus.NewRegistry())
	return l, func() net.Conn {
		near, far := net.Pipe()
		raw.conns <- far
		return near
	}
}

// slowTLS serves a slowListener.
func slowTLS(t *testing.T, cost time.Duration) func() net.Conn {
	return serveTLS(slowListener(t, cost))
}

func serveTLS(l net.Listener, dial func() net.Conn) func() net.Conn {
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				if conn.(*tls.Conn).Handshake() == nil { // the client sees how it went
					answerWrite(conn)
				}
				conn.(*tls.Conn).NetConn().Close()
			}()
		}
	}()
	return dial
}

// answerWrite acknowledges an empty write, if one comes.
func answerWrite(conn net.Conn) {
	if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 11\r\n\r\n{\"saved\":0}")
	}
}

func handshake(conn net.Conn, protocols ...string) (time.Duration, error) {
	defer conn.Close()
	began := time.Now()
	err := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}).Handshake()
	return time.Since(began), err
}

func TestACrowdOfProducersIsServedOrShedAndHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 30 * time.Millisecond
		dial := slowTLS(t, cost)
		var crowd sync.WaitGroup
		var served atomic.Int64
		for range 200 {
			crowd.Go(func() {
				took, err := handshake(dial())
				if err == nil {
					served.Add(1)
				} else if took != staleAfter {
					t.Errorf("shed after %v: %v", took, err)
				}
			})
		}
		time.Sleep(time.Second)
		if took, err := handshake(dial(), "h2", "http/1.1"); err != nil || took != cost {
			t.Errorf("an asker waited %v: %v", took, err)
		}
		if took, err := handshake(dial()); err != nil || took > 2*cost {
			t.Errorf("a producer that came after the crowd waited %v: %v", took, err)
		}
		crowd.Wait()
		if n, want := served.Load(), int64(staleAfter/cost); n != want {
			t.Errorf("served %d of the crowd, want %d: one at a time, without a pause", n, want)
		}
	})
}

func TestProducersHandshakesYieldToStarvedQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, producers = 10 * time.Millisecond, 40
		dial, began := serveTLS(starvedListener(t, cost, func() bool { return true })), time.Now()
		for range producers {
			if _, err := handshake(dial(), wire.ProducerProtocol); err != nil {
				t.Fatal(err)
			}
		}
		if share := float64(producers*cost) / float64(time.Since(began)); share < 0.2 || share > 1.0/3 {
			t.Errorf("handshakes had %.2f of the time", share)
		}
		for range producers {
			if took, err := handshake(dial(), "http/1.1"); err != nil || took != cost {
				t.Fatalf("an asker waited %v: %v", took, err)
			}
		}
	})
}

func TestOnlyTheAskersOfAFloodComeInSlowly(t *testing.T) {
	for _, flooding := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			raw, excess := pipes{conns: make(chan net.Conn)}, api.NewExcess(1)
			defer close(raw.conns)
			never, always := func() bool { return false }, func() bool { return true }
			l, _ := listenTLS(raw, &tls.Config{}, 1, never, never, always, excess, prometheus.NewRegistry())
			dial, began := serveTLS(l, func() net.Conn {
				near, far := net.Pipe()
				raw.conns <- far
				return near
			}), time.Now()
			for range 2 * floodHandshakesEachCore {
				if flooding {
					excess.Note("") // the host of a pipe
				}
				_, _ = handshake(dial(), "http/1.1") // it fails after its turn, for want of a certificate
			}
			if took := time.Since(began); took.Round(time.Second) == time.Second != flooding {
				t.Errorf("in a flood (%v), the handshakes took %v", flooding, took)
			}
		})
	}
}

func TestQueuedProducersWaitWithoutDiallingAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const producers = 100
		dial := slowTLS(t, 130*time.Millisecond) // the last waits 13 s, beyond every timeout
		var crowd sync.WaitGroup
		var dials atomic.Int64
		for range producers {
			transport := client.NewTransport(&tls.Config{InsecureSkipVerify: true})
			transport.Proxy = nil
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				dials.Add(1)
				return dial(), nil
			}
			c, err := client.New(client.Config{URLs: twoNodes, Transport: transport, Patience: -1})
			if err != nil {
				t.Fatal(err)
			}
			crowd.Go(func() {
				defer c.Close()
				if _, err := c.Write(t.Context(), new(client.Write)); err != nil {
					t.Error(err)
				}
			})
		}
		if crowd.Wait(); dials.Load() != producers {
			t.Errorf("%d producers dialled %d times", producers, dials.Load())
		}
	})
}

// deaf sends its ClientHello and never reads the reply.
type deaf struct {
	net.Conn
	until chan struct{}
}

func (d deaf) Read([]byte) (int, error) {
	<-d.until
	return 0, net.ErrClosed
}

func TestClientsThatStallOrFailKeepNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, until := slowTLS(t, 0), make(chan struct{})
		defer close(until)
		for range 5 {
			silent := dial()
			defer silent.Close()
			go handshake(deaf{dial(), until}) //nolint:errcheck // it never ends well
			config := &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS10}
			outdated := tls.Client(dial(), config)
			if outdated.Handshake() == nil {
				t.Error("TLS 1.0 was accepted")
			}
		}
		synctest.Wait()
		if took, err := handshake(dial()); err != nil || took > 0 {
			t.Errorf("waited %v: %v", took, err)
		}
	})
}

func TestAFullQueueShedsItsOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "any"})
		q := &handshakeQueue{served: counter, shed: counter}
		shed := make(chan int, maxWaitingHandshakes+2)
		for i := range cap(shed) {
			go func() {
				if !q.enter(func() bool { return false }, nil) {
					shed <- i
				}
			}()
			synctest.Wait()
		}
		if len(shed) != 2 || !slices.Equal([]int{<-shed, <-shed}, []int{0, 1}) {
			t.Error("not just the two oldest were shed")
		}
		time.Sleep(staleAfter)
	})
}

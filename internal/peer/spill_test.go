package peer

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
)

func socketPair(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	far, err = listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	return near, far
}

func TestWritesToAFullSocketDoNotWaitAndKeepTheirOrder(t *testing.T) {
	near, far := socketPair(t)
	sent, s := make([]byte, 48<<20), &spillConn{Conn: near}
	rand.Read(sent)
	write := func(b []byte) {
		for piece := range slices.Chunk(b, 30_001) {
			if n, err := s.Write(piece); n != len(piece) || err != nil {
				t.Fatalf("wrote %d bytes: %v", n, err)
			}
		}
	}
	s.begin()
	write(sent[:len(sent)/2])
	if !s.pending() {
		t.Fatal("nothing is left to drain, although nothing was read")
	}
	drained := make(chan error, 1)
	go func() { drained <- s.drain() }()
	write(sent[len(sent)/2:])
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("other bytes arrived: %v", err)
	}
	if err := <-drained; err != nil || s.pending() {
		t.Errorf("not all was drained: %v", err)
	}
}

func TestTheRecordsOfALargeFrameWaitForOneWrite(t *testing.T) {
	near, _ := socketPair(t)
	c := newConn(t.Context(), &Transport{cfg: Config{TLS: new(tls.Config)}}, "far")
	defer c.close(nil)
	c.spill = &spillConn{Conn: near}
	c.spill.begin()
	c.out = bufio.NewWriterSize(c.spill, writeBufferSize)
	const large = 40 << 10
	_, _ = c.out.Write(make([]byte, large))
	err := c.flush()
	held := len(c.spill.after(0))
	if err != nil || held != large {
		t.Errorf("%d of %d bytes wait for the drain: %v", held, large, err)
	}
}

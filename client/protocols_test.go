package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
)

// BenchmarkProtocols gives the processor time of a reply over TLS, at both ends together.
func BenchmarkProtocols(b *testing.B) {
	used := func() float64 {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		return float64(u.Utime.Nano()+u.Stime.Nano()) / 1000
	}
	for _, size := range []int{100, 20 << 10, 8 << 20} {
		for _, protocol := range []string{"http1", "http2", "http2-large-frames"} {
			b.Run(fmt.Sprint(size, "/", protocol), func(b *testing.B) {
				piece := make([]byte, min(size, 256<<10))
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					for range size / len(piece) {
						_, _ = w.Write(piece)
					}
				}))
				server.EnableHTTP2 = protocol != "http1"
				server.StartTLS()
				defer server.Close()
				server.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = 256
				if protocol == "http2-large-frames" {
					server.Client().Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReadFrameSize: 1 << 20, MaxReceiveBufferPerStream: 16 << 20}
				}
				before := used()
				b.SetParallelism(4)
				b.RunParallel(func(pb *testing.PB) {
					buffer := make([]byte, 256<<10)
					for pb.Next() {
						reply := must(server.Client().Get(server.URL))
						_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, reply.Body, buffer)
						reply.Body.Close()
					}
				})
				b.ReportMetric((used()-before)/float64(b.N), "cpu-µs/op")
			})
		}
	}
}

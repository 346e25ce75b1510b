package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/backup/objects"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
)

type fault int

const (
	noFault fault = iota
	serverError
	strayNotFound
	breaksOff
	stallsMidway
	neverAnswers
)

// bucketOf returns an S3 client of a store in memory, whose server asks for the fault of each request.
func bucketOf(t *testing.T, m *memory, faultOf func(key string) fault) objects.Store {
	host := memnet.New(time.Millisecond).Start("s3")
	t.Cleanup(host.Kill)
	listener, err := host.Listen("127.0.0.1:9000")
	check(t, err)
	server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := strings.TrimPrefix(r.URL.Path, "/backups/")
		switch f := faultOf(key); f {
		case serverError:
			w.WriteHeader(http.StatusServiceUnavailable)
		case strayNotFound:
			http.Error(w, "no route", http.StatusNotFound)
		default:
			status, body := m.answer(r, key)
			if f == neverAnswers {
				<-r.Context().Done()
			}
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", fmt.Sprint(len(body)))
			if w.WriteHeader(status); f != noFault {
				body = body[:len(body)/2]
			}
			if _, err := w.Write(body); err == nil && f == stallsMidway && http.NewResponseController(w).Flush() == nil {
				<-r.Context().Done()
			}
		}
	})}
	go func() { _ = server.Serve(listener) }()
	store, err := objects.S3("s3://backups", objects.S3Config{
		Endpoint: "http://127.0.0.1:9000", AccessKey: "key", SecretKey: "secret", Region: "here",
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
	})
	check(t, err)
	return store
}

func (m *memory) answer(r *http.Request, key string) (status int, body []byte) {
	sent, err := io.ReadAll(r.Body)
	m.mu.Lock()
	defer m.mu.Unlock()
	switch data, found := m.objects[key]; {
	case err != nil:
		return http.StatusInternalServerError, nil
	case r.Method == http.MethodPut:
		m.objects[key] = sent
		return http.StatusOK, nil
	case r.Method == http.MethodDelete:
		delete(m.objects, key)
		return http.StatusNoContent, nil
	case found:
		return http.StatusOK, data
	case key != "":
		return http.StatusNotFound, []byte("<Error><Code>NoSuchKey</Code></Error>")
	}
	for name, data := range m.objects {
		if strings.HasPrefix(name, r.URL.Query().Get("prefix")) {
			body = fmt.Appendf(body, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", name, len(data))
		}
	}
	return http.StatusOK, fmt.Appendf(nil, "<ListBucketResult>%s</ListBucketResult>", body)
}

// nowAndThen gives every tenth request a fault. Few are stalls, since nodes work all through virtual time.
func nowAndThen(seed uint64) func(string) fault {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 14))
	return func(string) fault {
		mu.Lock()
		defer mu.Unlock()
		switch dice := random.IntN(100); {
		case dice == 0:
			return stallsMidway + fault(random.IntN(2))
		case dice < 10:
			return serverError + fault(random.IntN(3))
		}
		return noFault
	}
}

func TestAnObjectThatAServerNeverGivesIsNamedAndReplaced(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		for _, harm := range []fault{strayNotFound, breaksOff, stallsMidway} {
			m := newMemory()
			night, day := f.night(m), firstDayOf(m)
			shelf := Shelf{bucketOf(f.T, m, func(key string) fault { return map[string]fault{day: harm}[key] })}
			if lost, err := shelf.Verifier().Lost(f.Context(), night); err != nil || len(lost) != 1 || !lost[0].mayPass() {
				f.Errorf("under fault %d it has lost %v: %v", harm, lost, err)
			}
			night, err := Copier{Repair: true}.WriteNight(f.Context(), f.Client, shelf, quietly)
			if err != nil || !slices.Equal(night.Damaged, []string{day}) {
				f.Errorf("under fault %d the repair gives %+v, %v", harm, night, err)
			}
		}
	})
}

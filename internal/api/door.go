package api

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/internal/api/promapi"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// shortForm is the size of the longest body that is read before its request has any memory.
const shortForm = 4 << 10

// refusal is the reply to a question of a flood, which has many for each answer.
type refusal struct {
	// keeping and closing are whole replies, which leave their connection open and end it.
	body, keeping, closing []byte
}

var ownRefusal, prometheusRefusal = mustSpell(wire.ErrorBody{Error: query.Overloaded()}), mustSpell(promapi.ErrorBody(query.Overloaded()))

func mustSpell(document any) *refusal {
	body, err := json.Marshal(document, replyOptions)
	if err != nil {
		panic(err) // the documents are constant
	}
	body = append(body, '\n')
	const format = "HTTP/1.1 429 Too Many Requests\r\n%sRetry-After: 1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
	return &refusal{body, fmt.Appendf(nil, format, "", len(body), body), fmt.Appendf(nil, format, "Connection: close\r\n", len(body), body)}
}

// screen notes what gives a question its place, and tells whether a crowded node has none for it.
func (s *server) screen(r *http.Request, question *sched.Request, form string, peeked bool) (refused bool) {
	question.Rule = isRule(r.URL.Path, r.Header, r.URL.RawQuery+"&"+form, peeked)
	if peeked {
		question.Question = maphash.Comparable(hostSeed, [3]string{question.User, r.RequestURI, form})
	}
	if s.Queries.Screen(r.Context(), *question) == nil {
		return false
	}
	s.Excess.pay(r.Context(), hostOf(r))
	return true
}

// turnAway refuses a question for which a crowded node has no place, before anything is spent on it.
func (s *server) turnAway(w *responseWriter, r *http.Request) (refused bool) {
	form, peeked := peekForm(r)
	if !s.screen(r, &w.request, form, peeked) {
		return false
	}
	if !peeked { // the client may still be sending
		s.fail(w, r, query.Overloaded())
		return true
	}
	w.Header()["Retry-After"], w.Header()["Content-Type"] = []string{"1"}, []string{"application/json"}
	w.WriteHeader(http.StatusTooManyRequests)
	_, _ = w.Write(refusalAt(r.URL.Path).body) // nobody is left to tell
	return true
}

func refusalAt(path string) *refusal {
	if !strings.HasPrefix(path, "/v1/") && promapi.Serves(path) {
		return prometheusRefusal
	}
	return ownRefusal
}

// RefuseUnread returns a whole reply of 429 if a connection begins with a dashboard's question, and otherwise nil.
func RefuseUnread(first []byte) []byte {
	head, form, whole := strings.Cut(string(first), "\r\n\r\n")
	_, target, _ := strings.Cut(head, " ")
	target, _, _ = strings.Cut(target, " ")
	path, parameters, _ := strings.Cut(target, "?")
	ranged := path == "/v1/query" || path == "/v1/eval" || strings.HasSuffix(path, "/api/v1/query_range")
	if !whole || !ranged || strings.Contains(head, "\nFromalert: true") || isRule(path, nil, parameters+"&"+form, true) {
		return nil
	}
	return refusalAt(path).closing
}

// isRule tells rules and polls from dashboards, which may come with the same token: they ask about one instant or one
// bucket, or they wait. Grafana says which it sends. The parameters are encoded, and complete says that they are all.
func isRule(path string, header http.Header, parameters string, complete bool) bool {
	switch {
	case slices.Contains(header["Fromalert"], "true"):
		return true
	case header["X-Dashboard-Uid"] != nil:
		return false
	case path == "/v1/now" || path == "/v1/settled" || strings.HasSuffix(path, "/api/v1/query"):
		return true
	case path != "/v1/query" && path != "/v1/eval" || !complete:
		return false
	}
	if parameter(parameters, "step=") == "" || parameter(parameters, "wait=") != "" {
		return true
	}
	now := time.Now()
	step, errStep := wire.ParseDuration(parameter(parameters, "step="))
	from, errFrom := wire.ParseTime(parameter(parameters, "from="), now)
	to, errTo := wire.ParseTime(parameter(parameters, "to="), now)
	return cmp.Or(errStep, errFrom, errTo) == nil && to-from <= int64(step)
}

// parameter returns the value after a prefix such as "step=". Parsing all parameters would add a sixth to a refusal.
func parameter(encoded, prefix string) string {
	for pair := range strings.SplitSeq(encoded, "&") {
		value, found := strings.CutPrefix(pair, prefix)
		if found {
			value, _ = url.QueryUnescape(value) // the endpoint says what is malformed
			return value
		}
	}
	return ""
}

// peekedBody is a short body that has been read ahead.
type peekedBody struct {
	io.Reader
	io.Closer
}

// peekForm returns a request's body if that is short and plain, and leaves it to be read.
func peekForm(r *http.Request) (form string, known bool) {
	if r.ContentLength == 0 {
		return "", true
	}
	if r.ContentLength < 0 || r.ContentLength > shortForm || r.Header.Get("Content-Encoding") != "" {
		return "", false
	}
	text, err := io.ReadAll(r.Body)
	form = string(text)
	var rest io.Reader = http.NoBody
	if err != nil {
		rest = failedRead{err}
	}
	r.Body = peekedBody{io.MultiReader(strings.NewReader(form), rest), r.Body}
	return form, true
}

type failedRead struct{ error }

func (f failedRead) Read([]byte) (int, error) { return 0, f.error }

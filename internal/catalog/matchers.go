package catalog

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/lacuna-archive/lacuna/wire"
)

// maxMatchBytes leaves room for a list of all the machines of a large federation.
const maxMatchBytes = 1 << 20

// Matcher tests one label as Prometheus does. Prometheus's own matcher is not used, because it
// compiles whatever it is given, and folds case by another rule in long lists.
type Matcher struct {
	Type        labels.MatchType
	Name, Value string

	pattern *pattern // for =~ and !~
	// within, if set, is the whole test: the machines that pass, by slice. See [Catalog.Narrow].
	within []members
}

// Matchers select machines by site, name and labels. None at all select every machine.
type Matchers []*Matcher

// MatcherSet makes the matchers of one request, and bounds their size together.
type MatcherSet struct{ steps int }

// New returns a matcher. The error is fit to show to whoever wrote the value.
func (s *MatcherSet) New(kind labels.MatchType, name, value string) (*Matcher, error) {
	m := &Matcher{Type: kind, Name: name, Value: value}
	if kind == labels.MatchRegexp || kind == labels.MatchNotRegexp {
		var err error
		if m.pattern, err = newPattern(value, maxSteps-s.steps); err != nil {
			return nil, err
		}
		s.steps += m.pattern.steps
	}
	return m, nil
}

// MatchSites returns the matcher for the machines of some sites.
func MatchSites(sites []string) (*Matcher, error) { return MatchAny(SiteLabel, sites) }

// MatchAny returns the matcher for some values of a label.
func MatchAny(label string, values []string) (*Matcher, error) {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	return new(MatcherSet).New(labels.MatchRegexp, label, strings.Join(quoted, "|"))
}

// NamedSites returns the sites that the matchers ask for by name, if they do.
func (ms Matchers) NamedSites() []string { return ms.only(SiteLabel) }

// Memory returns the most bytes that the set's regular expressions take once they are used.
func (s *MatcherSet) Memory() int64 { return int64(s.steps) * stepBytes }

// ParseMemory returns the most bytes that parsing matchers of some length takes.
func ParseMemory(length int) int64 { return int64(min(length, maxMatchBytes)) * 64 }

// Matches reports whether a label's value passes.
func (m *Matcher) Matches(value string) bool {
	if m.pattern != nil {
		return m.pattern.matches(value) == (m.Type == labels.MatchRegexp)
	}
	return (value == m.Value) == (m.Type == labels.MatchEqual)
}

// ParseMatchers reads Prometheus label matchers, such as {site="ayr",gpu=~"a.*"}. The braces may
// be left out. The error is a *[wire.Error].
func ParseMatchers(text string) (Matchers, error) { return new(MatcherSet).Parse(text) }

// Parse is [ParseMatchers] within a set.
func (s *MatcherSet) Parse(text string) (Matchers, error) {
	text = strings.TrimSpace(text)
	switch {
	case text == "":
		return nil, nil
	case len(text) > maxMatchBytes:
		return nil, wire.TooLargef(
			"match has %d bytes, limit %d: select by site or label, or split the request", len(text), maxMatchBytes)
	case text[0] != '{' && lex(text).next().Typ != parser.LEFT_BRACE:
		text = "{" + text + "}"
	}
	matchers, err := s.parseBraced(lex(text))
	if _, explained := errors.AsType[*wire.Error](err); err != nil && !explained {
		return nil, wire.Invalidf(`match is not a list of label matchers such as {site="ayr",gpu=~"a.*"}: %.300s`, err)
	}
	return matchers, err
}

// operators holds the kind of matcher for each of PromQL's tokens.
var operators = map[parser.ItemType]labels.MatchType{
	parser.EQL: labels.MatchEqual, parser.NEQ: labels.MatchNotEqual,
	parser.EQL_REGEX: labels.MatchRegexp, parser.NEQ_REGEX: labels.MatchNotRegexp,
}

func (s *MatcherSet) parseBraced(lexer tokens) (matchers Matchers, _ error) {
	lexer.next()
	for token := lexer.next(); token.Typ != parser.RIGHT_BRACE; {
		m, err := s.parseOne(token, lexer)
		if err != nil {
			return nil, err
		}
		matchers = append(matchers, m)
		if token = lexer.next(); token.Typ == parser.COMMA {
			token = lexer.next()
		} else if token.Typ != parser.RIGHT_BRACE {
			return nil, unexpected(token, "a comma")
		}
	}
	if token := lexer.next(); token.Typ != parser.EOF {
		return nil, unexpected(token, "the end")
	}
	return matchers, nil
}

// parseOne reads the matcher that begins with a token.
func (s *MatcherSet) parseOne(first parser.Item, lexer tokens) (_ *Matcher, err error) {
	name := first.Val
	if first.Typ != parser.IDENTIFIER {
		if name, err = quoted(first, "a label's name"); err != nil {
			return nil, err
		}
	}
	if name == "__name__" {
		return nil, errors.New("the metric's name goes in the parameter metric")
	}
	operator := lexer.next()
	kind, ok := operators[operator.Typ]
	if !ok {
		return nil, unexpected(operator, fmt.Sprintf("=, !=, =~ or !~ after %.60q", name))
	}
	value, err := quoted(lexer.next(), "a value in quotes")
	if err != nil {
		return nil, err
	}
	return s.New(kind, name, value)
}

// tokens reads PromQL's tokens, less the comments.
type tokens struct {
	text  string
	lexer *parser.Lexer
	item  *parser.Item // which the lexer fills
}

// lex hides U+FFFD behind a character of the same length: names may hold it, but the lexer takes it
// for broken UTF-8.
func lex(text string) tokens {
	return tokens{text, parser.Lex(strings.ReplaceAll(text, "\ufffd", "\ufffc")), new(parser.Item)}
}

func (t tokens) next() parser.Item {
	for t.lexer.NextItem(t.item); t.item.Typ == parser.COMMENT; {
		t.lexer.NextItem(t.item)
	}
	token := *t.item
	if token.Typ == parser.STRING {
		token.Val = t.text[token.Pos:][:len(token.Val)]
	}
	return token
}

func quoted(token parser.Item, what string) (string, error) {
	if token.Typ != parser.STRING {
		return "", unexpected(token, what)
	}
	return strutil.Unquote(token.Val)
}

func unexpected(token parser.Item, wanted string) error {
	if token.Typ == parser.ERROR {
		return errors.New(token.Val)
	}
	return fmt.Errorf("expected %s, found %.60q", wanted, token.Val)
}

// String returns text that ParseMatchers reads back.
func (ms Matchers) String() string {
	parts := make([]string, len(ms))
	for i, m := range ms {
		parts[i] = (&labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value}).String()
	}
	return "{" + strings.Join(parts, ",") + "}"
}

// Match reports whether one machine matches.
func (ms Matchers) Match(machine *Machine) bool {
	for _, m := range ms {
		if !m.Matches(machine.Label(m.Name)) {
			return false
		}
	}
	return true
}

// cost estimates the processor time for testing one value.
func (m *Matcher) cost() time.Duration {
	if m.pattern == nil {
		return 10 * time.Nanosecond
	}
	return m.pattern.cost()
}

// only returns a list of values outside which the label cannot match, or nil if none is known.
func (ms Matchers) only(label string) []string {
	for _, m := range ms {
		if m.Name != label {
			continue
		}
		values := m.values()
		if values != nil {
			return values
		}
	}
	return nil
}

// values returns all the values that pass, or nil if they are not known.
func (m *Matcher) values() []string {
	switch {
	case m.within != nil:
	case m.Type == labels.MatchEqual:
		return []string{m.Value}
	case m.Type == labels.MatchRegexp && m.pattern.list != nil && m.pattern.list.exact:
		return m.pattern.list.items
	}
	return nil
}

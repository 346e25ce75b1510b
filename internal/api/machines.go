package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) declare(w http.ResponseWriter, r *http.Request) error {
	if err := noParameters(r); err != nil {
		return err
	}
	body, _, err := requestBody(w, r, maxBody)
	if err != nil {
		return err
	}
	text, err := readJSONText(r.Context(), body)
	if err != nil {
		return err
	}
	var d wire.Declaration
	decode := sched.Single(asker(r), time.Duration(len(text))*decodeCost, func() error { return decodeJSON(text, &d) })
	if err := s.Queries.Run(r.Context(), decode); err != nil {
		return err
	}
	if err := s.mayDeclare(r, &d); err != nil {
		return err
	}
	// A producer retracts what it has found to be false, and sends nothing more until that is taken.
	if r.Header.Get(wire.ReceiptHeader) != "" && d.Seen == 0 && !slices.ContainsFunc(d.Machines, func(m wire.Machine) bool { return len(m.TakeBack) > 0 }) {
		d.Seen = catalog.SeenAll
	}
	version, err := s.Keeper.Declare(r.Context(), d)
	if err != nil {
		return err
	}
	s.giveReceipt(w)
	current := s.Keeper.Current()
	waits := slices.ContainsFunc(d.Waits, func(wait wire.Wait) bool { return !current.Welcomes(wait.Archive) })
	return writeJSON(w, http.StatusOK, wire.Declared{Inventory: version, Waits: waits})
}

// decodeCost is the rough processor time for decoding a byte of a declaration.
const decodeCost = 20 * time.Nanosecond

// readJSONText reads a body, and reserves the memory for decoding it. No other takes more than a declaration.
func readJSONText(ctx context.Context, body io.Reader) ([]byte, error) {
	text, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	return text, memory.Grow(ctx, catalog.DeclarationMemory(text))
}

// maxDeclared is the most machines in a declaration. No body has room for as many new ones, but it
// has for twenty times as many empty entries, which would take gigabytes to decode.
const maxDeclared = 1_000_000

var errManyMachines = wire.Errorf(http.StatusRequestEntityTooLarge, wire.CodeTooLarge,
	"the declaration has over %d machines: split it into smaller ones", maxDeclared)

func limitMachines() json.Options {
	count := 0
	return json.WithUnmarshalers(json.UnmarshalFromFunc(func(*jsontext.Decoder, *wire.Machine) error {
		if count++; count > maxDeclared {
			return errManyMachines
		}
		return errors.ErrUnsupported // which has the library decode it as usual
	}))
}

// readJSON refuses unknown and repeated fields, and anything after the document.
func readJSON(ctx context.Context, body io.Reader, into any) error {
	text, err := readJSONText(ctx, body)
	if err != nil {
		return err
	}
	return decodeJSON(text, into)
}

func decodeJSON(text []byte, into any) error {
	err := json.Unmarshal(text, into, json.RejectUnknownMembers(true), limitMachines())
	if err == nil {
		return nil
	}
	const remedy = "/v1/openapi.yaml describes the body"
	wrong, wellFormed := errors.AsType[*json.SemanticError](err)
	switch {
	case errors.Is(err, errManyMachines):
		return errManyMachines
	case !wellFormed:
		return wire.Invalidf("malformed JSON (%.300s): %s", err, remedy)
	case errors.Is(err, json.ErrUnknownName):
		return wire.Invalidf("unknown field %.200q: %s", wrong.JSONPointer, remedy)
	case errors.Is(err, strconv.ErrSyntax), errors.Is(err, strconv.ErrRange):
		return wire.Invalidf("at %.200q: %.60s is not a whole number in plain digits; times are Unix milliseconds", wrong.JSONPointer, []byte(wrong.JSONValue))
	case wrong.Err != nil:
		return wire.Invalidf("at %.200q: %.300s; %s", wrong.JSONPointer, wrong.Err, remedy)
	}
	return wire.Invalidf("at %.200q: the value has the wrong type; %s", wrong.JSONPointer, remedy)
}

// mayDeclare checks the right to backdate. The keeper checks sites and times, in one step with the change.
func (s *server) mayDeclare(r *http.Request, d *wire.Declaration) error {
	switch {
	case !d.Backdate:
	case !callerOf(r).IsAdmin() && takesIn(d):
		return forbidden(`a correction of the kind "taken_in" needs an administrator's token; use POST /v1/corrections/take-in`)
	case !callerOf(r).IsAdmin():
		return s.Keeper.Current().CheckWriterMayBackdate(d)
	case !s.Tokens:
		return checkOwner(r)
	}
	return nil
}

package ingest

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
	"github.com/lacuna-archive/lacuna/internal/base/decimal"
	"github.com/lacuna-archive/lacuna/wire"
)

// exactDigits is the most with which every whole number is a float64 too.
const exactDigits = 15

// text returns the content of a JSON string.
func text(v jsontext.Value) ([]byte, error) {
	if v[0] != '"' {
		return nil, fmt.Errorf("expected a string, found %.60q", []byte(v))
	}
	if bytes.IndexByte(v, '\\') < 0 {
		return v[1 : len(v)-1], nil
	}
	return jsontext.AppendUnquote(nil, v)
}

// parseArray reads a well-formed array of numbers. Anything else in it, even if
// it holds commas, fails in parse at its first piece. Short whole numbers, which most are, never reach parse.
func parseArray[T int64 | float64](v jsontext.Value, from *arena.Of[T], parse func([]byte) (T, error)) ([]T, error) {
	if v[0] != '[' {
		return nil, fmt.Errorf("expected an array of numbers, found %.60q", []byte(v))
	}
	rest := bytes.TrimSpace(v[1 : len(v)-1])
	if len(rest) == 0 {
		return []T{}, nil
	}
	items := from.Take(bytes.Count(rest, []byte(",")) + 1)
	for i := range items {
		for rest[0] <= ' ' {
			rest = rest[1:]
		}
		end, whole := 0, int64(0)
		for ; end < len(rest) && rest[end]-'0' <= 9; end++ {
			whole = 10*whole + int64(rest[end]-'0')
		}
		if end < len(rest) && rest[end] == ',' && end <= exactDigits {
			items[i], rest = T(whole), rest[end+1:]
			continue
		}
		for end < len(rest) && rest[end] != ',' {
			end++
		}
		var err error
		if items[i], err = parse(rest[:end]); err != nil {
			return nil, fmt.Errorf("item %d: %w", i, err)
		}
		rest = rest[min(end+1, len(rest)):]
	}
	return items, nil
}

// parseValue reads a reading's value. It lets the spelled-out non-finite
// figures through, so that only their run is refused.
func parseValue(item []byte) (float64, error) {
	if n, length := decimal.Scan(item); length == len(item) {
		return n.Float(), nil
	}
	item = bytes.TrimSpace(item)
	if isNumber(item) {
		value, _ := strconv.ParseFloat(string(item), 64) // out of range gives an infinity
		return value, nil
	}
	var figure wire.Float
	if figure.UnmarshalJSON(item) != nil {
		return 0, fmt.Errorf("%.60s is not a number: %s", item, leaveOut)
	}
	return float64(figure), nil
}

// parseInteger reads a whole number, also as languages with only floats write it.
func parseInteger(item []byte) (int64, error) {
	if n, length := decimal.Scan(item); length == len(item) && n.IsInt64() {
		return int64(n.Digits), nil
	}
	item = bytes.TrimSpace(item)
	if n, err := strconv.ParseInt(string(item), 10, 64); err == nil {
		return n, nil
	}
	if f, err := strconv.ParseFloat(string(item), 64); err == nil && f == math.Trunc(f) && math.Abs(f) < 1<<53 {
		return int64(f), nil
	}
	return 0, fmt.Errorf("%.60s is not a whole number of at most 18 digits; times are Unix milliseconds", item)
}

func isNumber(item []byte) bool { return item[0] == '-' || item[0]-'0' <= 9 }

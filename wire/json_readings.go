package wire

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// DecodeJSONReadings is [DecodeReadings] for JSON.
func DecodeJSONReadings(stream io.Reader, each func(*SourceReadings) error) (*Readings, error) {
	d := json.NewDecoder(stream)
	if err := expect(d, '{'); err != nil {
		return nil, err
	}
	others := map[string]json.RawMessage{}
	for d.More() {
		key, err := d.Token()
		if err != nil {
			return nil, err
		}
		if name, _ := key.(string); name == "sources" {
			err = decodeJSONSources(d, each)
		} else {
			var value json.RawMessage
			err = d.Decode(&value)
			others[name] = value
		}
		if err != nil {
			return nil, err
		}
	}
	if err := expect(d, '}'); err != nil {
		return nil, err
	}
	if others["complete"] == nil {
		return nil, errors.New("it has no totals")
	}
	text, err := json.Marshal(others)
	if err != nil {
		return nil, err
	}
	var totals Readings
	return &totals, json.Unmarshal(text, &totals)
}

func decodeJSONSources(d *json.Decoder, each func(*SourceReadings) error) error {
	if err := expect(d, '['); err != nil {
		return err
	}
	for d.More() {
		var source SourceReadings
		if err := d.Decode(&source); err != nil {
			return err
		}
		if err := each(&source); err != nil {
			return err
		}
	}
	return expect(d, ']')
}

func expect(d *json.Decoder, want json.Delim) error {
	got, err := d.Token()
	if err == nil && got != want {
		err = fmt.Errorf("found %.40v where %v belongs", got, want)
	}
	return err
}

package main

import (
	"encoding/json"
	"io"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/display"
)

// printResult prints result as JSON or through format, unless err is set.
func printResult[T any](session *clientSession, format func(T) string, result T, err error) error {
	if err != nil {
		return err
	}
	if session.isJSON {
		return json.NewEncoder(session.output).Encode(result)
	}
	_, err = io.WriteString(session.output, format(result))
	return err
}

func printEvent(output io.Writer, event *duty.Event, isJSON bool) (err error) {
	if isJSON {
		_, err = output.Write(append(event.AppendJSON(nil), '\n'))
	} else {
		_, err = io.WriteString(output, display.FormatEvent(*event))
	}
	return err
}

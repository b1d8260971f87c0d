package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"bifrost.internal/dutyd/duty"
)

// Explain says what became of the duties of a slot that has begun. The daemon reads the chain for up to 10 s.
func (c *Client) Explain(ctx context.Context, slot duty.Slot, options duty.ExplainOptions) (duty.Explanation, error) {
	query := url.Values{"cluster": options.Clusters}
	if options.Validator != nil {
		query.Set("validator", options.Validator.String())
	}
	target := fmt.Sprintf("/v1/explain/%d?%s", slot, query.Encode())
	explanation, err := c.fetchExplanation(ctx, target)
	return explanation, classifyError(ctx, err)
}

func (c *Client) fetchExplanation(ctx context.Context, target string) (duty.Explanation, error) {
	request, err := c.newRequest(ctx, http.MethodGet, target)
	if err != nil {
		return duty.Explanation{}, err
	}
	response, err := c.requestClient.Do(request)
	if err != nil {
		return duty.Explanation{}, err
	}
	defer response.Body.Close()
	if err := checkStatus(response); err != nil {
		return duty.Explanation{}, err
	}
	explanation, err := decodeExplanation(json.NewDecoder(io.LimitReader(response.Body, maxMessageBytes)))
	if err != nil {
		return duty.Explanation{}, fmt.Errorf("read response to GET %s, of at most %d bytes: %w",
			request.URL.Path, maxMessageBytes, err)
	}
	return explanation, nil
}

// decodeExplanation decodes the duties while they arrive, so that a gateway can interleave that with its votes. They
// have 20 MB for 1,000,000 validators.
func decodeExplanation(decoder *json.Decoder) (explanation duty.Explanation, err error) {
	outcomes, otherMembers := []duty.Outcome{}, map[string]json.RawMessage{}
	decodeOutcome := func() error {
		outcomes = append(outcomes, duty.Outcome{})
		return decoder.Decode(&outcomes[len(outcomes)-1])
	}
	err = decodeElements(decoder, '{', func() error {
		key, err := decoder.Token()
		if err != nil {
			return err
		} else if key == "duties" {
			return decodeElements(decoder, '[', decodeOutcome)
		}
		var value json.RawMessage
		err = decoder.Decode(&value)
		otherMembers[fmt.Sprint(key)] = value
		return err
	})
	if err != nil {
		return explanation, err
	}
	header, _ := json.Marshal(otherMembers) // The decoder has validated each value.
	explanation.Duties = outcomes
	err = json.Unmarshal(header, &explanation)
	return explanation, err
}

// decodeElements calls decodeElement for each element of an array or an object, which starts with opening. It takes
// null for an empty one.
func decodeElements(decoder *json.Decoder, opening json.Delim, decodeElement func() error) error {
	token, err := decoder.Token()
	if err != nil || token == nil {
		return err
	} else if token != opening {
		return fmt.Errorf("the JSON value starts with %.40v, expected %s", token, opening)
	}
	for decoder.More() {
		if err := decodeElement(); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

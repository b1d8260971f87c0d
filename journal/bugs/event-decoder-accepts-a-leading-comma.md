# The event decoder accepted invalid JSON

- **Found by** a model that read the code.
- **Symptom:** It decoded `{,"validators":["0"]}` without an error.
- **Cause:** It cuts the text at that comma, and the rest is a valid empty object.
- **Fix:** A header without a member goes to the full decoder.
- **Cost:** None.
- **Test:** Two seeds of `FuzzEventDecoderMatchesUnmarshalJSON`.

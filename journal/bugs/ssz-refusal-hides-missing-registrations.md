# A beacon node that refused SSZ never got the registrations

- **Found by** a model tester.
- **Symptom:** The first of two beacon nodes answered SSZ with 415. The client got the second's 200, never fell back to JSON, and the first built 4 of 4 blocks without registrations.
- **Cause:** The first success was the answer to every setting.
- **Fix:** For a body in SSZ, any upstream's 415 is the answer, and a success waits a twelfth of a slot for one.
- **Cost:** That wait beside a hung upstream. One that is down then gets the setting only with the client's next request.
- **Test:** `TestClientLearnsThatOneUpstreamRefusesSSZ` in `internal/beaconapi`.

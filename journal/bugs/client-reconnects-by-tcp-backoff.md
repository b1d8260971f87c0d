# The Go client resumed seconds after a silent outage

- **Found by** a model that read the code.
- **Symptom:** A reconnection whose packets were dropped lasted up to 10 s, with TCP's growing intervals.
- **Cause:** Only the stream's idle timeout bounded the dial.
- **Fix:** A reconnection ends if it has no connection 1 s after its dial has started. `net/http` keeps a slower connection for the next
  attempt.
- **Cost:** A long outage has about one more dial in progress per second, each for at most 30 s.
- **Test:** `TestSubscriptionResumesSoonAfterASilentOutage`.

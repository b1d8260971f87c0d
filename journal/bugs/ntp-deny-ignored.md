# `DENY` without timestamps was retried

- **Found by** a model tester.
- **Symptom:** A server that denied access got further requests.
- **Cause:** The NTP library rejects a zero transmit timestamp before it reads the kiss code.
- **Fix:** An extension reads the code first, if the origin timestamp matches. The simulated server now leaves those timestamps zero.
- **Cost:** None.
- **Test:** `TestServerThatDeniesAccessGetsNoFurtherRequest`, `TestKissCodeOfAnotherRequestIsIgnored`.

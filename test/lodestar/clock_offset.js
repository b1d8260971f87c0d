// Preloaded into a signer, so that its wall clock has the same error as that of its operator's dutyd.
const offsetMs = Number(process.env.CLOCK_OFFSET_MS);
const readHostClock = Date.now;
Date.now = () => readHostClock() + offsetMs;

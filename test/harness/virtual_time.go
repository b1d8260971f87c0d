package harness

import "time"

var afterBoot = time.Now().Truncate(time.Hour).Add(time.Hour)

// SleepUntilAfterBoot must be called in a synctest bubble. Its time begins in 2000, when the host's uptime is negative.
// A scheduler's marker stores no such uptime, so a restart would see no downtime and have no fence.
func SleepUntilAfterBoot() { time.Sleep(time.Until(afterBoot)) }

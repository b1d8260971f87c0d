package harness

import "time"

// virtualStart follows the host's boot. It is a whole hour, as the start of testing/synctest's time is.
var virtualStart = time.Now().Truncate(time.Hour).Add(time.Hour)

// SleepUntilAfterBoot must be the first call in a testing/synctest bubble that restarts a scheduler. Virtual time
// begins in 2000, when the host's uptime is negative. The marker stores no such uptime, so a restart would see no
// downtime and have no fence.
func SleepUntilAfterBoot() { time.Sleep(time.Until(virtualStart)) }

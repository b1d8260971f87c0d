package daemon

/*
#include <sys/prctl.h>

static int original_slack;

// A build with cgo has no syscall.AllThreadsSyscall. This runs before the Go runtime, whose threads inherit the slack.
__attribute__((constructor)) static void increase_timer_slack(void) {
	original_slack = prctl(PR_GET_TIMERSLACK);
	prctl(PR_SET_TIMERSLACK, 1000000UL);
}

static int get_original_slack(void) { return original_slack; }
*/
import "C"

// increaseAllTimerSlacks returns the slack in nanoseconds that the process had before every thread received 1 ms.
func increaseAllTimerSlacks() (originalSlack uintptr, isIncreased bool) {
	slack := C.get_original_slack()
	return uintptr(slack), slack > 0
}

package peer

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestAPeerThatIsLeftUnreadLosesNothingAndDelaysNobody(t *testing.T) {
	t.Parallel()
	const unread, messages = 500 * time.Millisecond, 20
	alliance := newAlliance(t, 3)
	victim, greedy, other := startThree(t, alliance)
	greedy.reaches(t, victim)
	other.reaches(t, victim)

	victim.StopReading(greedy.Self(), time.Hour)
	for range messages {
		greedy.Send(victim.Self(), wire.ForGossip, make([]byte, 64<<10))
	}
	time.Sleep(unread)
	other.reaches(t, victim) // which fails if another's message comes first

	victim.StopReading(greedy.Self(), 0)
	for range messages {
		next(t, victim.inbox)
	}

	victim.StopReading(greedy.Self(), time.Hour)
	greedy.Send(victim.Self(), wire.ForGossip, []byte("unread"))
	time.Sleep(unreadPoll)
	victim.stop() // it does not wait for the hour
}

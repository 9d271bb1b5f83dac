package eventloop

import "testing"

func TestAnUrgentTaskGoesFirstButStarvesNobody(t *testing.T) {
	var q queues
	link, light, heavy := &Task{urgent: true}, &Task{}, &Task{took: timeSlice}
	q.push(heavy)
	q.push(light)
	q.push(link)
	runs := map[*Task]int{}
	for turn := range 100 {
		task := q.pop()
		if turn == 0 && task != link {
			t.Fatal("the urgent task waited for another")
		}
		runs[task]++
		q.charge(task, max(task.took, timeSlice/2))
		q.push(task)
	}
	if runs[light] < 10 || runs[heavy] < 10 {
		t.Errorf("of 100 turns, the light task had %d, and the heavy one %d", runs[light], runs[heavy])
	}
}

func TestAHurriedTaskGoesFirstOnceUnlessItIsHeavy(t *testing.T) {
	l := &Loop{timing: timing{onBeat: true}}
	other, light, heavy := l.NewTask(), l.NewTask(), l.NewTask()
	light.run, heavy.run, heavy.took = func() {}, func() {}, timeSlice
	other.socket = new(socket)
	other.Start(func() {})
	heavy.Hurry()
	light.Hurry()
	if l.ready.pop() != light || l.ready.impatient != 1 {
		t.Fatalf("the hurried task waited, or %d clients count as impatient", l.ready.impatient)
	}
	l.ready.charge(light, 0)
	l.ready.push(light)
	if l.ready.pop() != other || l.ready.impatient != 0 {
		t.Fatalf("the other task was passed again, or %d clients count as impatient", l.ready.impatient)
	}
}

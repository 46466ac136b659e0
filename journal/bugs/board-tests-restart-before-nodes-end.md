# Tests of boards continued before a killed board's nodes had ended

- **Found by.** A review (by a model) of the helpers that kill nodes. A tester's own script had failed five times with "Address already in use" when it restarted a coordinator.
- **Cause of those failures.** After SIGKILL, the main thread is a zombie while other threads still exit, and the last one closes the sockets. That script waited only for the zombie state.
  With the tiny model the ports were free 2 to 8 ms after the signal. With the threads at low priority beside a busy loop, the exit took up to 0.9 s:

  | The restart waits for | Failed restarts |
  | --- | --- |
  | The zombie state of the main threads | 3 of 6 |
  | All threads of the coordinator and of etcd, as `kill_nodes` does | 0 of 6 |
  | All threads of the coordinator, as `waitpid` does | 0 of 6. The coordinator starts etcd again until its ports are free |

- **The defect here.** `Board.switch_off` waited only for the agent, whose children end by the parent-death signal. The coordinator and etcd were still running when it returned, in 6 of 6 calls.
  A test could then copy or change the card, or start a node, beside them. No failure of a test has been traced to that.
- **Fix.** `switch_off` also waits for the agent's descendants. None was left in 6 of 6 calls. It signals only the agent, as before.
- **Cost.** About one polling interval of 20 ms for each call.
- **Wrong guess.** That `kill_nodes` had the script's defect. It already counts the threads.

# seller-2. After an interrupted call, Python gave the next caller its reply

**Who found it.** A model that built a sale from the gateway guide.

**How it showed.** A signal handler raised to end slow calls. After 73 to 186 of those, a hold on a sold seat returned `won=True`.

**Cause.** redis-py's `execute_command` returns its connection to the pool in a `finally`. An exception between its sending and its reading leaves a reply on the way, and the pool's check sees only one that has arrived. A verdict carries no ID.

**Fix.** The package keeps its own list of idle connections, and a connection gets onto it only after a whole reply has been read. It drops one that the proxy has closed, or that a parent process opened.

**Not chosen.** The finder proposed to keep the pool, and disconnect on any exception. A second signal in that handler would bring the bug back. Now nothing has to run after an exception for the next call to be right.

**Cost.** redis-py's `max_connections` has no effect: there is a connection for each call in flight.

**Test.** TestAnInterruptedPythonCallLeavesNoReplyForTheNext raises at each function call of a read in turn. It ran on redis-py 4.3.4 only.

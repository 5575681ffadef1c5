/*
 * One term of a shared inbox with two standbys: who may go on without whom.
 *
 * Node 0 holds the inbox, and may hand it to node 1 and stand by itself. A holder may
 * demote a standby, and renews the question once. Any node may suspect any other at
 * any moment. A crashed, paused or cut-off node is one that takes no more steps, and a
 * message or a verdict is a variable that is read late or never.
 *
 * Properties: one standby at most takes over, and it has every acknowledged write,
 * then and afterwards (SAFE). A standby that the holder has not stood against is never
 * beaten by the holder (KEPT), so it outlives the other standby and the holder. The
 * nodes never all give the inbox up (OWNED). A standby can always go on proposing, and has
 * only so many proposals to make, so if none crashes then one ends up with the inbox.
 *
 *     spin -a [FLAG] standbys.pml && cc -O2 -DSAFETY -o pan pan.c && ./pan
 *
 * Each of these must produce an error.
 *     -DONE_QUESTION  all three propose for the common question alone
 *     -DNO_COMMON     a standby takes over once it has won its own question
 *     -DNO_OWN        a standby takes over once it has won the common question
 *     -DHASTY_RENEWAL the old question goes before every standby has the new one
 *     -DOWN_FIRST     a standby asks both its own questions before a common one
 *     -DALWAYS_SWAPS  a standby that has asked a common question accepts a swap
 *     -DALWAYS_PLAIN  a standby that has proposed is demoted all the same
 */

#define NONE   255
#define COMMON 3
#ifndef WRITES                  /* besides the two commands of the renewal, which count as writes too */
#define WRITES 0
#endif

mtype = { HOLDER, STANDBY, PLAIN, SUCCESSOR, OUT };
mtype role[3] = STANDBY;
byte  has[3];                   /* commands that each node has, and has acknowledged */
bool  counted[3] = true;        /* the holder waits for this node */
bool  opposed[3], demoting[3];  /* a holder has stood against it; has asked it to stand down */
bool  handover;
byte  verdict[8] = NONE;        /* for each of two generations of questions, three own and a common one */
byte  sent, acked, writes, successor = NONE;
byte  added = NONE, dropped = NONE;     /* the commands that bring the new question and take the old */

#define me _pid
#define oldest (has[me] >= dropped -> 1 : 0)
#define newest (has[me] >= added -> 1 : 0)
#define common(g) (4 * (g) + COMMON)
#ifdef ONE_QUESTION
#define own(g, n) common(g)
#else
#define own(g, n) (4 * (g) + (n))
#endif
#define among(set, q) ((set) >> (q) & 1)
#define has_bid(n)  (among(asked, own(oldest, n)) || among(asked, own(newest, n)))
#define has_bid_any (counted[0] && has_bid(0) || counted[1] && has_bid(1) || counted[2] && has_bid(2))
#define reached(n, at) (n == me || !counted[n] || has[n] >= (at))
#define agreed(at)     (reached(0, at) && reached(1, at) && reached(2, at))
#define has_part(n)    (role[n] != OUT && role[n] != PLAIN)

#ifdef ALWAYS_SWAPS
#define may_swap true
#else
#define may_swap (!among(asked, common(oldest)) && !among(asked, common(newest)))
#endif
#ifdef ALWAYS_PLAIN
#define may_stand_down true
#else
#define may_stand_down (!has_bid(me))
#endif

/* A standby's questions, in the order in which it must win them. */
#if defined NO_OWN
#define Q1 common(oldest)
#define Q2 common(oldest)
#define Q3 common(newest)
#elif defined OWN_FIRST
#define Q1 own(oldest, me)
#define Q2 own(newest, me)
#define Q3 common(oldest)
#elif defined NO_COMMON
#define Q1 own(oldest, me)
#define Q2 own(oldest, me)
#define Q3 own(newest, me)
#else
#define Q1 own(oldest, me)
#define Q2 common(oldest)
#define Q3 own(newest, me)
#endif
#ifdef NO_COMMON
#define Q4 Q3
#else
#define Q4 common(newest)
#endif
#define or_next(q, rest) (verdict[q] == me -> (rest) : (q))

inline check()  { assert(successor == NONE || has[successor] >= acked) }
inline append() { has[me]++; sent = has[me] }
inline stand_down(to) { role[me] = to; assert(has_part(0) || has_part(1) || has_part(2)) }

/* A defeat is heard in a later step than the proposal, and not at all if the question has gone by then. */
inline stand() {
    if
    :: !among(asked, q) -> asked = asked | 1 << q; if :: verdict[q] == NONE -> verdict[q] = me :: else fi
    :: else -> assert(role[me] == HOLDER || opposed[me] || role[verdict[q]] != HOLDER);
               asked = 0; stand_down(OUT)
    fi
}

inline oppose(n) {
    atomic { role[me] == HOLDER && n != me && counted[n] ->
             opposed[n] = true;
             q = or_next(own(oldest, n), or_next(own(newest, n), NONE));
             if :: q == NONE -> counted[n] = false :: else -> stand() fi; q = 0 }
}

inline demote(n) {
    atomic { role[me] == HOLDER && n != me && counted[n] && (!demoting[n] || role[n] == PLAIN) ->
             demoting[n] = true; counted[n] = role[n] != PLAIN }
}

active [3] proctype node() {
    byte asked, q;
    if :: me == 0 -> role[me] = HOLDER :: else fi;
end:
    do
    :: atomic { role[me] == HOLDER && writes < WRITES -> writes++; append() }
    :: atomic { role[me] == HOLDER && agreed(has[me]) && acked < has[me] -> acked = has[me]; check() }
    :: atomic { role[me] == HOLDER && added == NONE -> append(); added = sent }
#ifdef HASTY_RENEWAL
    :: atomic { role[me] == HOLDER && added != NONE && dropped == NONE -> append(); dropped = sent }
#else
    :: atomic { role[me] == HOLDER && added != NONE && dropped == NONE && agreed(added) -> append(); dropped = sent }
#endif
    :: oppose(0) :: oppose(1) :: oppose(2)
    :: demote(0) :: demote(1) :: demote(2)
    :: atomic { me == 0 && role[me] == HOLDER && !handover && counted[1] && !demoting[1] &&
                !(counted[2] && demoting[2]) && !has_bid_any && agreed(has[me]) ->
                handover = true; role[me] = STANDBY; asked = 0 }
    :: atomic { me == 1 && role[me] == STANDBY && handover && may_swap -> role[me] = HOLDER; asked = 0 }
    /* A standby goes on acknowledging until it hears that it has won. */
    :: atomic { role[me] == STANDBY && counted[me] && has[me] < sent -> has[me]++ }
    :: atomic { role[me] == STANDBY && demoting[me] && has[me] == sent && may_stand_down -> asked = 0; stand_down(PLAIN) }
    :: atomic { role[me] == STANDBY ->
                q = or_next(Q1, or_next(Q2, or_next(Q3, or_next(Q4, NONE))));
                if
                :: q == NONE -> assert(successor == NONE); successor = me; role[me] = SUCCESSOR; check()
                :: else -> stand()
                fi; q = 0 }
    od
}

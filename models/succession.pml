/*
 * How the copies of a shared inbox part: pins, heirs, second rounds and yields.
 *
 * The inbox has one saved byte. Every holder may grant it, each to a sharer of
 * its own. Any node may suspect any other at any moment, and a crashed or
 * cut-off node is one that takes no more steps. A feed carries the whole state,
 * and may come at any later time or never. failover.pml has the feeds that are
 * overtaken or repeated, and the writes.
 *
 * Properties: the byte goes to one sharer. And no verdict leaves it with one
 * copy, unless a standby was pinned or has yielded of its own accord.
 *
 *     spin -a [FLAG] succession.pml && cc -O2 -DSAFETY -o pan pan.c && ./pan
 *
 * No error with no flag. Each of these must produce one:
 *     -DPINNED_BIDS      a pinned standby may begin a bid
 *     -DPIN_AFTER_BID    the holder drops a pinned standby that had bid before
 *     -DNO_HEIR          the holder bids before an heir knows that it is one
 *     -DHEIR_SKIPS       an heir goes on to its question whoever won the first (with -DQUESTIONS=5)
 *     -DOUTBID_GOES      the holder drops its copy when it hears that it lost
 *     -DONE_ROUND        a standby that has won answers without a second verdict
 *     -DLEAVE_TO_ANY     a holder that gives up leaves the inbox to one of several standbys
 *     -DGONE_YIELDS      the holder takes "gone" for a yield
 */

#define NODES 3
#ifndef QUESTIONS
#define QUESTIONS 4
#endif
#ifndef PINS
#define PINS 1
#endif
#define NONE 255

mtype = { IDLE, HOLDER, STANDBY };

/* `question` and `next` count from 1. `grant` names the sharer that has the byte, or is 0. */
typedef Copy { byte question, next, leader, heir, grant; bool pinned };
inline assign(a, b) {
    a.question = b.question; a.next = b.next; a.leader = b.leader; a.heir = b.heir;
    a.grant = b.grant; a.pinned = b.pinned
}

mtype role[NODES] = IDLE;
Copy  box[NODES];
byte  holder[NODES] = NONE;     /* whose feeds a standby takes */
byte  bid[NODES];               /* the question that the node has asked, or 0 */
bool  provisional[NODES];       /* it has won once, and the old holder may win the second round */
bool  outbid[NODES];            /* it is that old holder */

/* What a holder knows of the others, a bit for each. */
byte members[NODES], fed[NODES], bound[NODES];
byte yielded[NODES];            /* that word is on its way to it */
bool left_to[NODES];            /* its holder has given up, and said so */

byte minted = 1, pins;
byte verdict[QUESTIONS + 1] = NONE;
byte second[QUESTIONS + 1];     /* the question of the second round, which both rivals derive */
byte won_by[NODES];             /* the question whose second round a provisional holder is in */

/* History, for the properties only. */
byte got;
bool thinned;

#define me      _pid
#define mine    box[me]
#define BIT(n)  (1 << (n))
#define copies  ((role[0] != IDLE) + (role[1] != IDLE) + (role[2] != IDLE))
#define holds   (role[me] == HOLDER)
#define decided (bid[me] && verdict[bid[me]] != NONE)
#define won     (verdict[bid[me]] == me)
#define may_go_on(q) (second[q] || minted < QUESTIONS)

inline changed() { fed[me] = 0 }
inline no_heir() { mine.next = 0; mine.leader = 0; mine.heir = 0 }
inline become(r) {
    role[me] = r; left_to[me] = false; holder[me] = NONE; bid[me] = 0; provisional[me] = false; outbid[me] = false;
    members[me] = 0; fed[me] = 0; bound[me] = 0; yielded[me] = 0; won_by[me] = 0;
    mine.pinned = false; no_heir()
}
inline drop() {
    become(IDLE); mine.question = 0; mine.grant = 0;
    assert(thinned || got || copies >= 2)
}
inline enter_second_round() {
    if :: !second[bid[me]] -> minted++; second[bid[me]] = minted :: else fi;
    mine.question = second[bid[me]]
}
inline forget(n) {
    members[me] = members[me] & ~BIT(n); fed[me] = fed[me] & ~BIT(n); bound[me] = bound[me] & ~BIT(n);
    yielded[me] = yielded[me] & ~BIT(n)
}

#ifdef PINNED_BIDS
#define may_bid true
#else
#define may_bid (!mine.pinned)
#endif
#ifdef PIN_AFTER_BID
#define promises(n) true
#else
#define promises(n) (!bid[n])
#endif
#ifdef NO_HEIR
#define has_heir true
#else
#define has_heir (mine.next && (fed[me] & BIT(mine.heir)))
#endif
#ifdef HEIR_SKIPS
#define is_passed (mine.next && mine.heir == me && bid[me] != mine.next)
#else
#define is_passed (mine.next && mine.heir == me && bid[me] != mine.next && verdict[bid[me]] == mine.leader)
#endif
#ifdef ONE_ROUND
#define is_final true
#else
#define is_final (!provisional[me])
#endif
#ifdef LEAVE_TO_ANY
#define may_leave_to(n) (members[me] & BIT(n))
#else
#define may_leave_to(n) (members[me] == BIT(n))
#endif
#ifdef GONE_YIELDS
#define has_yielded(n) (holder[n] != me)
#else
#define has_yielded(n) (yielded[me] & BIT(n))
#endif

inline give_way() {
    if
    :: holder[me] != NONE && (members[holder[me]] & BIT(me)) ->
       yielded[holder[me]] = yielded[holder[me]] | BIT(me)
    :: else
    fi
}

/* What a holder can do with node n. */
inline with(n) {
    if
    :: d_step { holds && role[n] == IDLE && !(members[me] & BIT(n)) &&
                (members[me] || provisional[me] || minted < QUESTIONS) ->
                printf("%d seeds %d\n", me, n);
                if
                :: !members[me] && !provisional[me] -> minted++; mine.question = minted; bid[me] = 0; no_heir()
                :: else
                fi;
                members[me] = members[me] | BIT(n); yielded[me] = yielded[me] & ~BIT(n);
                role[n] = STANDBY; holder[n] = me; assign(box[n], mine) }
    :: d_step { holds && (members[me] & ~fed[me] & BIT(n)) && holder[n] == me ->
                printf("%d feeds %d\n", me, n);
                assign(box[n], mine); fed[me] = fed[me] | BIT(n);
                if :: bid[n] != mine.question && bid[n] != mine.next -> bid[n] = 0 :: else fi;
                if :: mine.pinned && promises(n) -> bound[me] = bound[me] | BIT(n) :: else fi }
    :: d_step { holds && (members[me] & BIT(n)) && !mine.next && minted < QUESTIONS ->
                printf("%d names %d its heir\n", me, n);
                minted++; mine.next = minted; mine.leader = me; mine.heir = n; changed() }
    :: d_step { holds && (bound[me] & BIT(n)) ->
                printf("%d drops %d, which is pinned\n", me, n); forget(n); thinned = true }
    :: d_step { holds && (members[me] & BIT(n)) && has_yielded(n) ->
                printf("%d hears that %d yields\n", me, n); forget(n) }
    :: d_step { holds && !provisional[me] && may_leave_to(n) && holder[n] == me ->
                printf("%d gives up, and leaves the inbox to %d\n", me, n); thinned = true;
                left_to[n] = true; drop() }
    :: d_step { holds && provisional[me] && outbid[n] && box[n].question == won_by[me] ->
                printf("%d has the old holder %d yield\n", me, n); thinned = true;
                provisional[me] = false; won_by[me] = 0;
                role[n] = IDLE; outbid[n] = false; bid[n] = 0; box[n].question = 0; box[n].grant = 0 }
    fi
}

active [NODES] proctype Node() {
    d_step {    /* node 0 holds the inbox, and node 1 stands by */
        if
        :: me == 0 -> role[me] = HOLDER; mine.question = 1; members[me] = BIT(1); role[1] = STANDBY;
                      holder[1] = 0; box[1].question = 1
        :: else
        fi
    }
end:
    do
    :: with(0) :: with(1) :: with(2)
    :: d_step { holds && !mine.grant -> mine.grant = me + 1; changed() }
    :: d_step { holds && mine.grant && got != mine.grant && fed[me] == members[me] && is_final ->
                printf("%d answers\n", me); assert(!got); got = mine.grant }
    :: d_step { holds && pins < PINS -> pins++; mine.pinned = !mine.pinned; bound[me] = 0; changed() }

    /* Asking, deciding and hearing are separate steps. */
    :: d_step { !bid[me] && (holds && (members[me] || provisional[me]) && has_heir ||
                             role[me] == STANDBY && may_bid) ->
                bid[me] = mine.question; printf("%d bids\n", me) }
    :: d_step { bid[me] && verdict[bid[me]] == NONE -> verdict[bid[me]] = me }
    :: d_step { holds && decided && won ->
                printf("holder %d has won\n", me);
                members[me] = (mine.next -> members[me] & BIT(mine.heir) : 0); bound[me] = bound[me] & members[me];
                mine.question = mine.next; no_heir(); bid[me] = 0; provisional[me] = false; won_by[me] = 0;
                changed() }
    :: d_step { holds && decided && !won && may_go_on(bid[me]) ->
                printf("holder %d has lost\n", me);
#ifdef OUTBID_GOES
                drop()
#else
                enter_second_round(); become(STANDBY); outbid[me] = true
#endif
              }
    :: d_step { role[me] == STANDBY && decided && won && may_go_on(bid[me]) ->
                printf("standby %d has won\n", me);
                enter_second_round(); become(HOLDER); provisional[me] = true; won_by[me] = mine.question }
    :: d_step { role[me] == STANDBY && decided && !won ->
                if
                :: is_passed -> bid[me] = mine.next; printf("heir %d bids again\n", me)
                :: else -> printf("standby %d has lost\n", me); give_way(); drop()
                fi }

    :: d_step { left_to[me] -> printf("standby %d inherits\n", me); become(HOLDER) }

    /* A standby that has no reader gives up. */
    :: d_step { role[me] == STANDBY && !outbid[me] -> thinned = true; give_way(); drop() }
    od
}

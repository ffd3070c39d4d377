/*
 * The convergence of one tunnel's placement, with neither a lease nor a store. successor.pml shows
 * that no command breaks P1 or P2, so this model has no counters.
 *
 * First, two controllers both run the shard. Each may start an acquire on any worker, take the
 * other's record or miss it, or restart with the first placement. A worker may fail. Then one
 * controller goes on alone. Its timeouts expire only when nothing else can happen.
 *
 * Assertions:
 *   - It stops after a bounded number of epochs.
 *   - Then one worker runs the tunnel, the placement names it, and both front ends steer to it.
 * Each MUTANT_* removes one rule, and must violate an assertion.
 */
#ifndef FAULT_COUNT
#define FAULT_COUNT 3 /* Acquires, restarts and failures in the first phase. */
#endif
#define WORKER_COUNT 3
#define MAX_EPOCH (4 * FAULT_COUNT + 2)
#define BIT(index) (1 << (index))

/* Workers. tenure is the epoch that one is acquiring or running, and awaited its predecessors. */
byte fence[WORKER_COUNT], tenure[WORKER_COUNT], awaited[WORKER_COUNT];
byte released[WORKER_COUNT]; /* The epoch whose counters it keeps for a successor. */
bool is_release_repeatable[WORKER_COUNT];
byte failed_worker = WORKER_COUNT;

byte steered_epoch[2] = 1, steered_worker[2];

/* Each controller's placement, and the front ends that have acknowledged it. */
byte epoch[2] = 1, worker[2], predecessors[2], acknowledged[2];
bool is_active[2] = true;

byte fault_count;
bool is_alone;
hidden byte i;

#define IS_LIVE(w) ((w) != failed_worker)
#define MAY_RUN(c) ((c) == 0 || !is_alone)
#define HAS_STARTED(c) (IS_LIVE(worker[c]) && tenure[worker[c]] == epoch[c])
#define IS_NAMED(c, w) (tenure[w] == epoch[c] && (w) == worker[c])
#define RANK(c) (8 * epoch[c] + 4 * is_active[c] + WORKER_COUNT - worker[c])
#define CAN_RELEASE(source, e) \
  ((e) > fence[source] || ((e) == fence[source] && is_release_repeatable[source]))

inline set_placement(c, new_epoch, new_worker, new_predecessors) {
  predecessors[c] = new_predecessors;
  epoch[c] = new_epoch;
  worker[c] = new_worker;
  is_active[c] = false;
  acknowledged[c] = 0;
  assert(epoch[c] <= MAX_EPOCH)
}

inline create_acquire(c, above, target, more_predecessors) {
  set_placement(c, (above) + 1, target, predecessors[c] | BIT(worker[c]) | (more_predecessors))
}

inline discard(w, e) {
  if
  :: IS_LIVE(w) && (e) > tenure[w] && (e) >= fence[w] ->
    fence[w] = e;
    released[w] = 0;
    tenure[w] = 0;
    awaited[w] = 0;
    is_release_repeatable[w] = false
  :: else
  fi
}

/* The three rules for a tenure that the placement does not name. */
#ifdef MUTANT_NO_ADOPTION
#define ADOPTS(c, e) false
#else
#define ADOPTS(c, e) ((e) > epoch[c])
#endif
#ifdef MUTANT_CONFLICT_IGNORED
#define CONFLICTS(c, e, w) false
#else
#define CONFLICTS(c, e, w) ((e) == epoch[c] && (w) != worker[c])
#endif
#ifdef MUTANT_NO_DISCARD
#define DISCARDS(c, w) false
#else
#define DISCARDS(c, w) \
  (tenure[w] < epoch[c] && (w) != worker[c] && !(predecessors[c] & BIT(w)))
#endif

/* Both controllers must resolve a conflict alike, or each would take the tunnel back forever. */
#ifdef MUTANT_OWN_WORKER_WINS
#define WINNER(c, w) worker[c]
#else
#define WINNER(c, w) (IS_LIVE(w) && ((w) > worker[c] || !IS_LIVE(worker[c])) -> (w) : worker[c])
#endif

inline handle_tenure(c, e, w) {
  if
  :: ADOPTS(c, e) -> set_placement(c, e, w, predecessors[c] | BIT(worker[c]))
  :: CONFLICTS(c, e, w) -> i = WINNER(c, w); create_acquire(c, epoch[c], i, BIT(w))
  :: else -> discard(w, epoch[c])
  fi
}

#ifdef MUTANT_BLIND_ACKNOWLEDGEMENT
#define IS_ACKNOWLEDGEMENT(c, f) true
#else
#define IS_ACKNOWLEDGEMENT(c, f) (steered_epoch[f] == epoch[c] && steered_worker[f] == worker[c])
#endif

#define STEER(c, f)                                                                      \
  d_step {                                                                               \
    MAY_RUN(c) && !is_active[c] && HAS_STARTED(c) && !(acknowledged[c] & BIT(f)) &&      \
    (steered_epoch[f] < epoch[c] || IS_ACKNOWLEDGEMENT(c, f) ||                          \
     ADOPTS(c, steered_epoch[f]) || CONFLICTS(c, steered_epoch[f], steered_worker[f])) -> \
    if                                                                                   \
    :: steered_epoch[f] < epoch[c] -> steered_epoch[f] = epoch[c]; steered_worker[f] = worker[c] \
    :: else                                                                              \
    fi;                                                                                  \
    if                                                                                   \
    :: IS_ACKNOWLEDGEMENT(c, f) -> acknowledged[c] = acknowledged[c] | BIT(f)            \
    :: else -> handle_tenure(c, steered_epoch[f], steered_worker[f])                     \
    fi                                                                                   \
  }

#define READ_INVENTORY(c, w)                                                       \
  d_step {                                                                         \
    MAY_RUN(c) && IS_LIVE(w) && tenure[w] != 0 && !IS_NAMED(c, w) &&               \
    (ADOPTS(c, tenure[w]) || CONFLICTS(c, tenure[w], w) || DISCARDS(c, w)) ->      \
    handle_tenure(c, tenure[w], w)                                                 \
  }

#ifdef MUTANT_RELEASE_IGNORED
#define READ_RELEASE(c, w) false
#else
#define READ_RELEASE(c, w)                                                         \
  d_step {                                                                         \
    MAY_RUN(c) && IS_LIVE(w) && ADOPTS(c, released[w]) -> handle_tenure(c, released[w], w) \
  }
#endif

#define MOVE(c, w)                                                                 \
  d_step {                                                                         \
    !is_alone && fault_count < FAULT_COUNT && IS_LIVE(w) && w != worker[c] ->      \
    fault_count++;                                                                 \
    create_acquire(c, epoch[c], w, 0)                                              \
  }

#define RUN_CONTROLLER(c)                                                                     \
  :: d_step {                                                                                 \
       MAY_RUN(c) && !is_active[c] && IS_LIVE(worker[c]) && epoch[c] > fence[worker[c]] ->    \
       fence[worker[c]] = epoch[c];                                                           \
       tenure[worker[c]] = epoch[c];                                                          \
       released[worker[c]] = 0;                                                               \
       is_release_repeatable[worker[c]] = false;                                              \
       awaited[worker[c]] = predecessors[c] & ~BIT(worker[c])                                 \
     }                                                                                        \
  :: STEER(c, 0)                                                                              \
  :: STEER(c, 1)                                                                              \
  :: d_step {                                                                                 \
       MAY_RUN(c) && !is_active[c] && HAS_STARTED(c) && awaited[worker[c]] == 0 &&            \
       acknowledged[c] == 3 ->                                                                \
       is_active[c] = true;                                                                   \
       for (i : 0 .. WORKER_COUNT - 1) {                                                      \
         if :: predecessors[c] & BIT(i) -> discard(i, epoch[c]) :: else fi                    \
       }                                                                                      \
       predecessors[c] = 0;                                                                   \
       acknowledged[c] = 0                                                                    \
     }                                                                                        \
  :: d_step {                                                                                 \
       MAY_RUN(c) && !IS_LIVE(worker[c]) ->                                                   \
       create_acquire(c, epoch[c], (failed_worker + 1 + c) % WORKER_COUNT, 0)                 \
     }                                                                                        \
  :: READ_INVENTORY(c, 0)                                                                     \
  :: READ_INVENTORY(c, 1)                                                                     \
  :: READ_INVENTORY(c, 2)                                                                     \
  :: READ_RELEASE(c, 0)                                                                       \
  :: READ_RELEASE(c, 1)                                                                       \
  :: READ_RELEASE(c, 2)                                                                       \
  :: MOVE(c, 0)                                                                               \
  :: MOVE(c, 1)                                                                               \
  :: MOVE(c, 2)                                                                               \
  :: d_step {                                                                                 \
       !is_alone && RANK(1 - c) > RANK(c) ->                                                  \
       set_placement(c, epoch[1 - c], worker[1 - c], predecessors[1 - c]);                    \
       is_active[c] = is_active[1 - c]                                                        \
     }                                                                                        \
  :: d_step {                                                                                 \
       !is_alone && fault_count < FAULT_COUNT ->                                              \
       fault_count++;                                                                         \
       set_placement(c, 1, 0, 0);                                                             \
       is_active[c] = true                                                                    \
     }

/* A failed predecessor's counters come from its witnesses. */
#define COLLECT(w, source)                                                                    \
  :: d_step {                                                                                 \
       IS_LIVE(w) && (awaited[w] & BIT(source)) &&                                            \
       (!IS_LIVE(source) || CAN_RELEASE(source, tenure[w])) ->                                \
       awaited[w] = awaited[w] & ~BIT(source);                                                \
       fence[source] = tenure[w];                                                             \
       released[source] = (tenure[source] != 0 -> tenure[source] : released[source]);         \
       tenure[source] = 0;                                                                    \
       awaited[source] = 0;                                                                   \
       is_release_repeatable[source] = true                                                   \
     }

#define FAIL(w)                                                                               \
  :: d_step {                                                                                 \
       !is_alone && fault_count < FAULT_COUNT && failed_worker == WORKER_COUNT ->             \
       fault_count++;                                                                         \
       failed_worker = w;                                                                     \
       tenure[w] = 0                                                                          \
     }

/* If a front end's target has failed, it uses the active worker that its publisher names. */
#ifdef MUTANT_NO_FALLBACK
#define DESTINATION(f) steered_worker[f]
#else
#define DESTINATION(f) (IS_LIVE(steered_worker[f]) -> steered_worker[f] : worker[0])
#endif

init {
  fence[0] = 1;
  tenure[0] = 1;
  do
  RUN_CONTROLLER(0)
  RUN_CONTROLLER(1)
  COLLECT(0, 1) COLLECT(0, 2) COLLECT(1, 0) COLLECT(1, 2) COLLECT(2, 0) COLLECT(2, 1)
  FAIL(0) FAIL(1) FAIL(2)
  :: d_step { !is_alone -> is_alone = true; set_placement(1, 0, 0, 0); fault_count = 0 }
  :: timeout ->
    if
#ifndef MUTANT_REFUSAL_IGNORED
    :: !HAS_STARTED(0) && tenure[worker[0]] < epoch[0] && fence[worker[0]] >= epoch[0] ->
      d_step { create_acquire(0, fence[worker[0]], worker[0], 0) }
#endif
#ifndef MUTANT_STALL_IGNORED
    :: HAS_STARTED(0) && awaited[worker[0]] != 0 ->
      d_step { create_acquire(0, epoch[0], worker[0], 0) }
#endif
    :: else -> break
    fi
  od;
  assert(is_active[0] && HAS_STARTED(0) && awaited[worker[0]] == 0);
  assert((tenure[0] != 0) + (tenure[1] != 0) + (tenure[2] != 0) == 1);
  assert(DESTINATION(0) == worker[0] && DESTINATION(1) == worker[0])
}

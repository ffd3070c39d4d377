/*
 * One IKE SA across a partition. session_record.pml shows that one lineage has one history. This
 * model checks that a recovery, which starts another lineage, does not fork it.
 *
 * The partition puts any numbers of controllers, nodes and front ends on the side with the store.
 * The device reaches both sides. The tunnel's ledger is on one side, which can commit. The other
 * side cannot tell that from a loss of the ledger, and would recover from its own newest record.
 * After the repair, the controllers exchange their records.
 *
 * Before the partition, any nodes of the side with the store may have been evicted, and still run.
 * During it, that side may drain the other side's nodes, which that side does not learn.
 *
 * Assertion: no message ID is sent twice. Each MUTANT_* removes one rule, and must violate it.
 */
#define CONTROLLER_COUNT 4
#define NODE_COUNT 4
#define FRONTEND_COUNT 2
#define MAX_MESSAGE_ID 3
#define WITH_STORE 0
#define WITHOUT_STORE 1

byte controller_count[2], node_count[2], frontend_count[2], ledger_side;
byte evicted_count, drained_count;
byte next_id[2];     /* Of each side's newest record. */
bool has_lineage[2]; /* It has an owner that commits. */
bool has_held_message[2];
byte sent_ids;
bool is_repaired, has_exchanged_records;

#define HEARD_CONTROLLERS(s) (is_repaired -> CONTROLLER_COUNT : controller_count[s])
#define HEARD_NODES(s) (is_repaired -> NODE_COUNT : node_count[s])
#define HEARD_FRONTENDS(s) (is_repaired -> FRONTEND_COUNT : frontend_count[s])

#ifdef MUTANT_NO_DELAY_AFTER_REPAIR
#define IS_SETTLED true
#else
#define IS_SETTLED (!is_repaired || has_exchanged_records)
#endif

#ifdef MUTANT_COMMIT_WITHOUT_EVICTED_NODES
#define COMMIT_VOTER_COUNT (NODE_COUNT - evicted_count)
#else
#define COMMIT_VOTER_COUNT NODE_COUNT
#endif
#ifdef MUTANT_RECOVERY_WITHOUT_DRAINED_NODES
#define RECOVERY_VOTER_COUNT (NODE_COUNT - drained_count)
#else
#define RECOVERY_VOTER_COUNT NODE_COUNT
#endif

#ifdef MUTANT_NO_COMMIT_QUORUM
#define HAS_COMMIT_QUORUM(s) true
#else
#define HAS_COMMIT_QUORUM(s)               \
  (IS_SETTLED && HEARD_FRONTENDS(s) > 0 && \
   (2 * HEARD_CONTROLLERS(s) > CONTROLLER_COUNT || 2 * HEARD_NODES(s) > COMMIT_VOTER_COUNT))
#endif

#ifdef MUTANT_RECOVERY_WITHOUT_STORE
#define HAS_STORE(s) true
#else
#define HAS_STORE(s) ((s) == WITH_STORE)
#endif
#ifdef MUTANT_RECOVERY_WITHOUT_NODES
#define HAS_HALF_OF_NODES(s) true
#else
#define HAS_HALF_OF_NODES(s) (2 * HEARD_NODES(s) >= RECOVERY_VOTER_COUNT)
#endif
#ifdef MUTANT_RECOVERY_WITHOUT_CONTROLLERS
#define HAS_HALF_OF_CONTROLLERS(s) true
#else
#define HAS_HALF_OF_CONTROLLERS(s) (2 * HEARD_CONTROLLERS(s) >= CONTROLLER_COUNT)
#endif
#define HAS_RECOVERY_QUORUM(s)                                                  \
  (IS_SETTLED && (HEARD_CONTROLLERS(s) == CONTROLLER_COUNT ||                   \
                  (HAS_STORE(s) && (HEARD_NODES(s) == NODE_COUNT ||             \
                                    HEARD_FRONTENDS(s) == FRONTEND_COUNT ||     \
                                    (HAS_HALF_OF_CONTROLLERS(s) && HAS_HALF_OF_NODES(s))))))

#define CAN_RUN(s) (controller_count[s] > 0 && node_count[s] > 0)

#define RUN_SIDE(s)                                                                          \
  :: d_step { CAN_RUN(s) && !has_lineage[s] && HAS_RECOVERY_QUORUM(s) -> has_lineage[s] = true } \
  :: d_step {                                                                                \
       CAN_RUN(s) && has_lineage[s] && !has_held_message[s] && next_id[s] < MAX_MESSAGE_ID -> \
       next_id[s]++;                                                                         \
       has_held_message[s] = true                                                            \
     }                                                                                       \
  :: d_step {                                                                                \
       has_held_message[s] && ((s) == WITH_STORE || HAS_COMMIT_QUORUM(s)) ->                 \
       has_held_message[s] = false;                                                          \
       assert(!(sent_ids & (1 << next_id[s])));                                              \
       sent_ids = sent_ids | (1 << next_id[s])                                               \
     }

init {
  byte count;
  select(count : 0 .. CONTROLLER_COUNT);
  controller_count[WITH_STORE] = count;
  controller_count[WITHOUT_STORE] = CONTROLLER_COUNT - count;
  select(count : 0 .. NODE_COUNT);
  node_count[WITH_STORE] = count;
  node_count[WITHOUT_STORE] = NODE_COUNT - count;
  select(evicted_count : 0 .. node_count[WITH_STORE]);
  select(drained_count : 0 .. node_count[WITHOUT_STORE]);
  select(count : 0 .. FRONTEND_COUNT);
  frontend_count[WITH_STORE] = count;
  frontend_count[WITHOUT_STORE] = FRONTEND_COUNT - count;
  select(ledger_side : 0 .. 1);
  has_lineage[ledger_side] = true;
  do
  RUN_SIDE(WITH_STORE)
  RUN_SIDE(WITHOUT_STORE)
  :: !is_repaired -> is_repaired = true
  :: is_repaired -> break
  od;
  skip;
  /* One shard holder remains. A record that has lost takes its held message with it. */
  d_step {
    if
    :: next_id[WITHOUT_STORE] > next_id[WITH_STORE] ->
      next_id[WITH_STORE] = next_id[WITHOUT_STORE];
      has_held_message[WITH_STORE] = false
    :: else
    fi;
    has_lineage[WITH_STORE] = false;
    has_exchanged_records = true
  }
end:
  do
  RUN_SIDE(WITH_STORE)
  od
}

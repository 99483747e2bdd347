import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Produces each input line's words, KEY,GENERATION,SEQUENCE,TIME,HEX_VALUE, for kafka_load.py; an
 * empty value is null. It prints two lines of PARTITION,OFFSET: those records, and the sink's
 * committed offsets. A third has the number of dead letters. Each line also gets an aborted
 * record for its first key. Argument: the broker's address.
 */
void main(String[] arguments) throws ExecutionException, InterruptedException {
  Map<String, Object> settings =
      Map.of(
          "bootstrap.servers",
          arguments[0],
          "partitioner.class",
          "io.lumen.kafka.LumenPartitioner");
  var abortingSettings = new HashMap<>(settings);
  abortingSettings.put("transactional.id", "aborting");
  var deadLetters = new TopicPartition("readings-rejected", 0);
  try (var admin = Admin.create(settings);
      var abortingProducer =
          new KafkaProducer<>(
              abortingSettings, new StringSerializer(), new ByteArraySerializer());
      var producer =
          new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
    admin.createTopics(List.of(new NewTopic(deadLetters.topic(), 1, (short) 1)));
    abortingProducer.initTransactions();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      abortingProducer.beginTransaction();
      abortingProducer.send(parseRecord(line.split(",")[0] + ",0,1000000,1,00")).get();
      abortingProducer.abortTransaction();
      for (var future :
          Stream.of(line.split(" ")).map(this::parseRecord).map(producer::send).toList()) {
        IO.print(future.get().partition() + "," + future.get().offset() + " ");
      }
      IO.println();
      admin
          .listConsumerGroupOffsets("connect-lumen")
          .partitionsToOffsetAndMetadata()
          .get()
          .forEach((key, value) -> IO.print(key.partition() + "," + value.offset() + " "));
      IO.println();
      var endOffsets = admin.listOffsets(Map.of(deadLetters, OffsetSpec.latest()));
      IO.println(endOffsets.partitionResult(deadLetters).get().offset());
    }
  }
}

ProducerRecord<String, byte[]> parseRecord(String word) {
  String[] fields = word.split(",", -1);
  var record =
      new ProducerRecord<>(
          "readings", fields[0], fields[4].isEmpty() ? null : HexFormat.of().parseHex(fields[4]));
  record.headers().add("lumen-generation", fields[1].getBytes(UTF_8));
  record.headers().add("sequence", fields[2].getBytes(UTF_8));
  record.headers().add("time", fields[3].getBytes(UTF_8));
  return record;
}

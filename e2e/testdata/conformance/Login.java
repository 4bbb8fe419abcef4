import com.tallyhoe.verdict.Outcome;
import com.tallyhoe.verdict.Verdict;
import java.io.FileInputStream;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Trusts the authority in its first argument, and prints the result of a hold at each further one, which is a URL. */
final class Login {
    public static void main(String[] args) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        store.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(args[0])));
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        var tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        for (String url : List.of(args).subList(1, args.length)) {
            try (var v = new Verdict(url, Duration.ofMinutes(1), tls)) {
                var hold = v.hold(List.of(Verdict.newId()), "ann", 1000);
                System.out.println(hold.handle((o, e) -> e == null ? ((Outcome.Committed) o).result() : e.getCause().getClass().getSimpleName()).join());
            }
        }
    }
}
